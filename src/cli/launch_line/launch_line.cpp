#include "cli/launch_line/launch_line.h"

#include <algorithm>

#include "base/fd.h"
#include "base/text.h"
#include "base/text_file.h"
#include "cli/launch/shell_words.h"
#include "cli/launch_line/dialects.h"

namespace ferry::cli {
namespace {

std::string_view without_dashes(std::string_view name) {
  return name.substr(std::min(name.find_first_not_of('-'), name.size()));
}

class Reader {
 public:
  Reader(const OptionTable& table, Spelling spelling, const Syntax::ValueCount& own_options,
         LaunchLine& line)
      : table_(table), spelling_(spelling), own_options_(own_options), line_(line) {}

  Result<> read_part() {
    while (!line_.unread.empty() && line_.unread.front().starts_with('-')) {
      const std::string word = take();
      if (word == "--") break;
      FERRY_TRY(read_option(word));
    }
    while (!line_.unread.empty() && line_.unread.front() != ":") {
      line_.part().command.push_back(take());
    }
    return {};
  }

  // A variable may be left from another MPI, so it does not tell whose line this is.
  Result<> read_defaults() {
    auto words = std::exchange(line_.unread, {});
    for (const Setting& setting : line_.settings) {
      if (const Result<> read = read_setting(setting); !read)
        return fail("{}: {}", setting.place(), read.error().message);
    }
    line_.unread.assign(line_.defaults.begin(), line_.defaults.end());
    FERRY_TRY(read_part());
    line_.origins.clear();
    line_.unread = std::move(words);
    return {};
  }

 private:
  Result<> read_setting(const Setting& setting) {
    const LauncherOption* option = find(setting.option);
    if (*option->values != '\0' && !setting.value) return read_option(setting.option);
    if (*option->values != '\0') {
      std::string value = *setting.value;
      // A file may have two values as a line has them, or joined by '='.
      if (const std::size_t end = value.find_first_of(" \t=");
          std::strchr(option->values, ' ') != nullptr && end != value.npos && value[end] != '=')
        value.replace(end, value.find_first_not_of(" \t=", end) - end, "=");
      return read_option(setting.option + "=" + value);
    }
    const std::optional<bool> is_on = is_switched_on(setting);
    if (!is_on) return fail("write true or false, not '{}'", *setting.value);
    return *is_on ? read_option(setting.option) : Result<>();
  }

  std::string take() {
    std::string word = std::move(line_.unread.front());
    line_.unread.pop_front();
    return word;
  }

  const LauncherOption* find(std::string_view name) const {
    const auto matches = [&](std::string_view known) {
      if (spelling_ == Spelling::getopt) return known == name;
      return without_dashes(known) == without_dashes(name);
    };
    const auto found = std::ranges::find_if(table_, [&](const LauncherOption& option) {
      return std::ranges::any_of(split(option.names, ","), matches);
    });
    return found == table_.end() ? nullptr : &*found;
  }

  Result<> read_option(const std::string& word) {
    const bool is_letter = spelling_ == Spelling::getopt && !word.starts_with("--");
    const std::size_t end = std::min(is_letter ? 2 : word.find('='), word.size());
    const std::string name = word.substr(0, end);
    std::optional<std::string> attached;
    if (end < word.size()) attached = word.substr(is_letter ? end : end + 1);
    const LauncherOption* option = find(name);
    if (option == nullptr) return read_own_option(name, attached);
    if (attached && *option->values == '\0') {
      if (!is_letter) return fail("{} takes no value; drop '={}'", name, *attached);
      line_.unread.push_front("-" + *std::exchange(attached, std::nullopt));
    }
    line_.origins.insert(option->origin);
    line_.named.insert(option->names);
    const std::string value = FERRY_TRY(read_values(name, option->values, attached));
    const bool needs_value = *option->values != '\0' && *option->values != '[';
    if (needs_value && value.empty() && !option->may_be_empty)
      return fail("{0} has an empty value; write {0} {1}, or drop it", name, option->values);
    const Result<> handled = option->handle({line_, name, value});
    if (handled) return {};
    const std::string refusal =
        fmt::format("{}{}{}: {}", name, value.empty() ? "" : " ", value, handled.error().message);
    if (line_.stand_in.srun.empty()) return fail("{}", refusal);
    // The stand-in reads on, to find where the options end.
    if (line_.stand_in.refusal.empty()) line_.stand_in.refusal = refusal;
    return {};
  }

  Result<std::string> read_values(const std::string& name, std::string_view values,
                                  std::optional<std::string> value) {
    if (values.empty() || values.starts_with('[')) return value.value_or("");
    if (!value && !line_.unread.empty()) value = take();
    const bool needs_more =
        value && values.find(' ') != values.npos && value->find('=') == value->npos;
    if (!value || (needs_more && line_.unread.empty())) {
      return fail("{0} needs a value; write {0} {1}", name, values);
    }
    return needs_more ? *value + "=" + take() : *value;
  }

  Result<> read_own_option(const std::string& given, const std::optional<std::string>& attached) {
    const std::string_view bare = without_dashes(given);
    const std::string name = fmt::format("{}{}", bare.size() == 1 ? "-" : "--", bare);
    const std::optional<int> values = own_options_(name);
    if (!values) return unknown(given);
    const bool is_empty = *values > 0 && attached == "";  // the parser would take the next word
    line_.own_words.push_back(attached && !is_empty ? name + "=" + *attached : name);
    if (is_empty) line_.own_words.emplace_back();
    if (!attached && *values > 0 && !line_.unread.empty()) line_.own_words.push_back(take());
    return {};
  }

  Result<> unknown(std::string_view given) const {
    const std::string_view bare = without_dashes(given);
    for (const LauncherOption& option : table_) {
      for (const std::string_view name : split(option.names, ",")) {
        if (bare.size() < 3 || !without_dashes(name).starts_with(bare)) continue;
        return fail("there is no option {}; if {} is meant, write it in full", given, name);
      }
    }
    return fail("there is no option {}; drop it, or see 'man ferry-{}' for those that there are",
                given, spelling_ == Spelling::getopt ? "srun" : "run");
  }

  const OptionTable& table_;
  Spelling spelling_;
  const Syntax::ValueCount& own_options_;
  LaunchLine& line_;
};

// Quotes are letters like any other, except that Intel's mpiexec reads double ones round a word.
void queue_part(std::string_view text, bool reads_quotes, LaunchLine& line) {
  std::size_t end = 0;
  for (std::size_t start = 0; (start = text.find_first_not_of(" \t", end)) != text.npos;) {
    const bool is_quoted = reads_quotes && text[start] == '"';
    if (is_quoted) ++start;
    end = std::min(text.find_first_of(is_quoted ? "\"" : " \t", start), text.size());
    const std::string_view word = text.substr(start, end++ - start);
    if (word.starts_with('#') || (line.has_slash_comments && word.starts_with("//"))) break;
    if (word.find('#') != word.npos || (line.has_slash_comments && word.find("//") != word.npos))
      line.ignored["a comment begins only at the start of a word"].insert(
          fmt::format("the comment sign in {}", word));
    line.unread.emplace_back(word);
  }
}

// Of the command line's options for a part, later lines get only those about nodes and mapping.
// Open MPI 4 does not even give the others to the first.
void share_options_with_part_file(LaunchLine& line) {
  PartOptions& first = line.part();
  PartOptions& later = line.new_part;
  std::tie(later.host_file, later.is_machine_file, later.host_lists, later.mapping) =
      std::tie(first.host_file, first.is_machine_file, first.host_lists, first.mapping);
  if (line.job.dialect != Dialect::open_mpi_4) return;
  const auto note = [&](bool is_given, const char* name) {
    if (is_given) line.ignored["Open MPI 4 takes these only from the lines of --app"].insert(name);
  };
  note(first.ranks.has_value(), "-n");
  note(!first.exports.empty(), "-x");
  note(first.working_directory != later.working_directory, "--wdir");
  first = later;
}

// Each line of the file is a part.
Result<> queue_part_file(LaunchLine& line) {
  if (!line.part().command.empty() || line.job.parts.size() > 1) {
    return fail("give the programs either in {} or on the command line", line.part_file);
  }
  if (!line.part_file_text) line.part_file_text = FERRY_TRY(read_text_file(line.part_file));
  const std::vector<std::string> texts = meaningful_lines(*line.part_file_text);
  if (texts.empty()) return fail("{} names no program", line.part_file);
  const bool reads_quotes = follows_intel_mpi(line);
  for (const std::string& text : texts) {
    if (!line.unread.empty() && line.unread.back() != ":") line.unread.emplace_back(":");
    queue_part(text, reads_quotes, line);
  }
  share_options_with_part_file(line);
  return {};
}

}  // namespace

bool asks_only_for_text(const LaunchLine& line) {
  const std::array<std::string, 4> options{"-h", "--help", "-V", "--version"};
  return std::ranges::find_first_of(line.own_words, options) != line.own_words.end();
}

Result<> read_launch_line(const OptionTable& table, Spelling spelling,
                          const Syntax::ValueCount& own_options, LaunchLine& line) {
  Reader reader(table, spelling, own_options, line);
  for (;;) {
    line.job.parts.push_back(line.new_part);
    if (line.job.parts.size() == 1) FERRY_TRY(reader.read_defaults());
    const bool had_part_file = !line.part_file.empty();
    FERRY_TRY(reader.read_part());
    if (!had_part_file && !line.part_file.empty()) {
      FERRY_TRY(queue_part_file(line));
      FERRY_TRY(reader.read_part());
    }
    if (line.part().command.empty() && !asks_only_for_text(line)) {
      if (line.job.parts.size() == 1) return fail("PROGRAM is required after the options");
      return fail("a program must follow each ':'; to pass one on, write sh -c 'exec PROGRAM :'");
    }
    if (line.unread.empty()) return {};
    line.unread.pop_front();
    if (spelling == Spelling::any_dashes) line.new_part.mapping = line.job.parts.front().mapping;
  }
}

}  // namespace ferry::cli
