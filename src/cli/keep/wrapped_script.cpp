#include "cli/keep/wrapped_script.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/installation.h"
#include "base/json.h"
#include "cli/launch/shell_words.h"

namespace ferry::cli {
namespace {

constexpr int first_free_descriptor = 200;  // scripts use the low ones as they like

// sbatch takes a '#' that begins a word for a comment.
std::string_view without_comment(std::string_view line) {
  char quote = 0;
  for (std::size_t index = 0; index < line.size(); ++index) {
    const char letter = line[index];
    if (letter == '#' && quote == 0) return line.substr(0, index);
    if (letter == '\\') ++index;
    if ((letter == '"' || letter == '\'') && (quote == 0 || quote == letter))
      quote = quote == 0 ? letter : '\0';
  }
  return line;
}

}  // namespace

Result<scheduler::SubmitLine> WrappedScript::all_options() const {
  std::vector<std::string> all;
  for (const std::string& line : scheduler::directive_lines(text)) {
    const Result<std::vector<std::string>> own = split_shell_words(without_comment(line));
    if (!own) return fail("bad line #SBATCH{}: {}", line, own.error().message);
    all.insert(all.end(), own->begin(), own->end());
  }
  scheduler::SubmitLine line = FERRY_TRY(scheduler::parse_submit_line(all));
  if (!line.operands.empty())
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
  if (third <= second + 1) return fail("this script is not from `ferry sbatch`");
  return WrappedScript{std::string(text.substr(third)),
                       Json::parse(text.substr(second + 1, third - second - 1)),
                       text[second] == ':'};
} catch (const Json::exception&) {
  return fail("this script is not from `ferry sbatch`");
}

// Linux runs no file that is open for writing.
Result<Fd> inherited_file(std::string_view text) {
  const Fd file(memfd_create("script", MFD_CLOEXEC));
  if (!file) return fail_errno("cannot keep the script");
  FERRY_TRY(write_all(file.get(), as_bytes(text)));
  const Fd reading = FERRY_TRY(open_file(fmt::format("/dev/fd/{}", file.get()), O_RDONLY));
  Fd inherited(fcntl(reading.get(), F_DUPFD, first_free_descriptor));
  if (!inherited) return fail_errno("cannot keep the script");
  return inherited;
}

}  // namespace ferry::cli
