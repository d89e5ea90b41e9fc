// CLI11 has a reader for such files. It is not used, because it knows no line numbers, and cuts a
// value at a '#' even within quotes.
#include "cli/site_files.h"

#include <unistd.h>

#include <algorithm>
#include <regex>

#include "base/log.h"
#include "base/text.h"
#include "base/text_file.h"
#include "cli/launch_line/handlers.h"
#include "image/local/in_time.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

constexpr std::size_t line_bytes_max = 4096;  // std::regex uses the stack for each letter

// A comment begins at a '#' or ';' that starts the line, and at a '#' after a blank.
class SiteFileReader {
 public:
  Result<> read(const std::string& text, Setting setting) {
    static const std::regex blank(R"(\s*([#;].*)?)");
    static const std::regex section(R"(\s*\[\s*([\w-]+)\s*\]\s*([#;].*)?)");
    static const std::regex assignment(R"(\s*(?:--)?(\w[\w-]*)(?:\s*=(.*)|\s+#.*|\s*))");
    if (text.size() > line_bytes_max) return fail("it has over {} bytes", line_bytes_max);
    std::smatch parts;
    if (std::regex_match(text, blank)) return {};
    if (std::regex_match(text, parts, section)) {
      command_ = lower_case(parts[1]);
      return {};
    }
    if (!std::regex_match(text, parts, assignment))
      return fail("write NAME = VALUE, [COMMAND] or # COMMENT, not '{}'", text);
    setting.command = command_;
    setting.option = "--" + lower_case(parts[1]);
    std::ranges::replace(setting.option, '_', '-');
    if (parts[2].matched) setting.value = FERRY_TRY(value_in(parts[2]));
    settings.push_back(std::move(setting));
    return {};
  }

  std::vector<Setting> settings;

 private:
  // Quotes round the whole value are dropped. Any others belong to it, as in a shell command.
  static Result<std::string> value_in(const std::string& text) {
    static const std::regex quoted(R"re(\s*(?:"([^"]*)"|'([^']*)')\s*(#.*)?)re");
    static const std::regex plain(
        R"(\s*((?:[^"'\\]|\\.|"(?:[^"\\]|\\.)*"|'[^']*')*?)(\s+#.*|\s*))");
    static const std::regex curly(R"(\s*(“|‘|„).*)");
    std::smatch parts;
    if (std::regex_match(text, parts, quoted)) return parts.str(1) + parts.str(2);
    if (std::regex_match(text, curly)) return fail("its quotes are curly; write straight ones");
    if (std::regex_match(text, parts, plain)) return parts.str(1);
    return fail("a quote is not closed, or a backslash ends the line; write the value on one line");
  }

  std::string command_;
};

// Most hosts have none of the usual files. A hung file server must not stop a drain.
Result<std::string> read_usual_file(const std::string& path) {
  const Result<bool> exists =
      image::local::in_time([path]() -> Result<bool> { return access(path.c_str(), F_OK) == 0; });
  if (!exists) say("going on without {}: {}", path, exists.error().message);
  return exists.value_or(false) ? read_text_file(path) : std::string();
}

std::vector<std::string> usual_site_files() {
  std::vector<std::string> paths{"/etc/ferry/ferry.conf"};
  if (const std::string own = scheduler::variable("XDG_CONFIG_HOME"); !own.empty()) {
    paths.push_back(own + "/ferry/ferry.conf");
  } else if (const std::string home = scheduler::variable("HOME"); !home.empty()) {
    paths.push_back(home + "/.config/ferry/ferry.conf");
  }
  return paths;
}

}  // namespace

Result<std::vector<Setting>> parse_site_file(std::string_view text, const std::string& file) {
  SiteFileReader reader;
  Setting next{.file = file};
  while (!text.empty()) {
    ++next.line;
    const std::size_t end = std::min(text.find_first_of("\r\n"), text.size());
    if (const Result<> read = reader.read(std::string(text.substr(0, end)), next); !read)
      return fail("{}: {}", next.place(), read.error().message);
    text.remove_prefix(std::min(end + (text.substr(end).starts_with("\r\n") ? 2 : 1), text.size()));
  }
  return std::move(reader.settings);
}

Result<std::vector<Setting>> read_site_files() {
  std::vector<Setting> all;
  const auto add = [&](const std::string& path, const Result<std::string>& text) -> Result<> {
    std::ranges::move(FERRY_TRY(parse_site_file(FERRY_TRY(text), path)), std::back_inserter(all));
    return {};
  };
  for (const std::string& path : usual_site_files()) FERRY_TRY(add(path, read_usual_file(path)));
  if (const std::string path = scheduler::variable("FERRY_CONFIG"); !path.empty()) {
    const Result<std::string> text = read_text_file(path);
    if (!text) return fail("FERRY_CONFIG: {}", text.error().message);
    FERRY_TRY(add(path, text));
  }
  return all;
}

std::optional<bool> is_switched_on(const Setting& setting) {
  const std::string word = lower_case(setting.value.value_or("true"));
  if (word == "true" || word == "yes" || word == "on" || word == "1") return true;
  if (word == "false" || word == "no" || word == "off" || word == "0") return false;
  return std::nullopt;
}

}  // namespace ferry::cli
