#include "cli/keep/wrapped_script.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/installation.h"
#include "base/json.h"

namespace ferry::cli {
namespace {

// As sbatch splits a line. It takes a '#' for a comment, and minds no open quote or last backslash.
std::vector<std::string> words_of_directive(std::string_view line) {
  std::vector<std::string> words(1);
  char quote = 0;
  for (std::size_t index = 0; index < line.size() && (line[index] != '#' || quote != 0); ++index) {
    const char letter = line[index];
    if (letter == '\\') {
      words.back() += line.substr(++index, 1);
    } else if ((letter == '"' || letter == '\'') && (quote == 0 || quote == letter)) {
      quote = quote == 0 ? letter : '\0';
    } else if (quote == 0 && std::isspace(static_cast<unsigned char>(letter)) != 0) {
      words.emplace_back();
    } else {
      words.back() += letter;
    }
  }
  std::erase(words, "");
  return words;
}

}  // namespace

Result<scheduler::SubmitLine> WrappedScript::all_options() const {
  std::vector<std::string> all;
  for (const std::string& line : scheduler::directive_lines(text))
    std::ranges::move(words_of_directive(line), std::back_inserter(all));
  scheduler::SubmitLine line = FERRY_TRY(scheduler::parse_submit_line(all));
  if (has_own_node && !line.operands.empty())
    return fail("an #SBATCH line has '{}', which is no option", line.operands[0]);
  const scheduler::SubmitLine given = FERRY_TRY(scheduler::parse_submit_line(words));
  line.options.insert(line.options.end(), given.options.begin(), given.options.end());
  return line;
}

// sbatch reads no further than the first line that is no comment.
std::string wrap(const WrappedScript& script) {
  const std::string words = Json(script.words).dump(-1, ' ', false, Json::error_handler_t::replace);
  return fmt::format("#!{} keep\n{}{}\n{}", own_executable(), script.has_own_node ? ":" : "#",
                     words, script.text);
}

Result<WrappedScript> unwrap(std::string_view text) try {
  const std::size_t second = text.find('\n') + 1;
  const std::size_t third = text.find('\n', second) + 1;
  if (third <= second + 1 || !text.substr(0, second).ends_with(" keep\n"))
    return fail("this script is not from `ferry sbatch`");
  return WrappedScript{std::string(text.substr(third)),
                       Json::parse(text.substr(second + 1, third - second - 1)),
                       text[second] == ':'};
} catch (const Json::exception&) {
  return fail("this script is not from `ferry sbatch`");
}

Result<Fd> inherited_file(std::string_view text) {
  const Fd file(memfd_create("script", MFD_CLOEXEC));
  if (!file) return fail_errno("cannot keep the script");
  FERRY_TRY(write_all(file.get(), as_bytes(text)));
  Fd inherited(fcntl(file.get(), F_DUPFD, 0));
  if (!inherited) return fail_errno("cannot keep the script");
  return inherited;
}

}  // namespace ferry::cli
