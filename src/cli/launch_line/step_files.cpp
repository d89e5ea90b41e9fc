#include "cli/launch_line/step_files.h"

#include <fcntl.h>

#include "base/fd.h"
#include "base/text.h"
#include "cli/console/error_stream.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

std::optional<std::string> value_of_field(char letter) {
  using scheduler::variable;
  const bool is_array = !variable("SLURM_ARRAY_JOB_ID").empty();
  if (letter == 'j' || (letter == 'A' && !is_array)) return variable("SLURM_JOB_ID");
  if (letter == 'A') return variable("SLURM_ARRAY_JOB_ID");
  if (letter == 'a' && is_array) return variable("SLURM_ARRAY_TASK_ID");
  if (letter == 'u') return variable("SLURM_JOB_USER");
  if (letter == 'x') return variable("SLURM_JOB_NAME");
  return letter == '%' ? std::optional("%") : std::nullopt;
}

}  // namespace

Result<std::string> expand_file_pattern(std::string_view pattern) {
  const auto unsupported = fail(
      "ferry has one file for all ranks, whose name may have %j, %A, %a, %u and %x; for others "
      "write sh -c 'exec PROGRAM >out.$SLURM_PROCID 2>&1'");
  if (pattern == "none") return "/dev/null";
  if (pattern == "all") return "";
  if (parse_number<unsigned>(pattern) || pattern.find('\\') != pattern.npos) return unsupported;
  std::string name;
  for (std::size_t at = 0; at < pattern.size(); ++at) {
    const bool is_field = pattern[at] == '%';
    if (is_field && ++at == pattern.size()) return unsupported;
    const std::string text =
        is_field ? value_of_field(pattern[at]).value_or("") : std::string(pattern.substr(at, 1));
    if (text.empty()) return unsupported;
    name += text;
  }
  return name;
}

Result<> open_step_files(const StepFiles& files) {
  const auto open = [&](const std::string& name) {
    constexpr mode_t for_all = 0666;
    return open_file(name, O_WRONLY | O_CREAT | O_APPEND | (files.appends ? 0 : O_TRUNC), for_all);
  };
  if (!files.output.empty()) {
    dup2(FERRY_TRY(open(files.output)).get(), STDOUT_FILENO);
    program_error_descriptor = STDOUT_FILENO;
  }
  if (!files.error.empty() && files.error != files.output)
    program_error_descriptor = FERRY_TRY(open(files.error)).release();
  return {};
}

}  // namespace ferry::cli
