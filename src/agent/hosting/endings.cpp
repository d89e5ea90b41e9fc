#include "agent/hosting/endings.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <set>

#include "base/timeouts/job.h"
#include "image/keeper/pid_range.h"

namespace ferry::agent {

using protocol::JobExit;

std::optional<JobExit> job_exit_for_exit(std::string_view who, protocol::RankStage stage,
                                         int wait_status) {
  if (wait_status == image::keeper::wait_status_of_pid_overrun) {
    return JobExit{protocol::exit_stopped_by_ferry,
                   fmt::format("{} has run out of pids, so its children may have had those of "
                               "another rank's: a static program has started them too fast, or too "
                               "many ran at once; run `sysctl kernel.pid_max=4194304` on all nodes",
                               who)};
  }
  if (WIFSIGNALED(wait_status)) {
    const int number = WTERMSIG(wait_status);
    return JobExit{128 + number,
                   fmt::format("{} was killed by signal {} ({})", who, number, strsignal(number))};
  }
  if (const int status = WEXITSTATUS(wait_status); status != 0) {
    return JobExit{status, fmt::format("{} exited with status {}", who, status)};
  }
  if (stage != protocol::RankStage::initialized) return std::nullopt;
  return JobExit{1, fmt::format("{} exited without calling MPI_Finalize", who)};
}

bool ends_alone(const protocol::LauncherRules& rules, const protocol::RankReport& rank,
                int wait_status) {
  using enum protocol::LoneFailure;
  if (wait_status == image::keeper::wait_status_of_pid_overrun ||
      rank.stage == protocol::RankStage::initialized)
    return false;
  const auto rule = rank.stage == protocol::RankStage::started ? rules.before_mpi : rules.after_mpi;
  if (WIFEXITED(wait_status)) return rule != none || rank.program.may_fail_alone;
  return rule == exit_or_signal || rank.program.may_die_alone;
}

JobExit job_exit_for_abort(std::string_view who, const protocol::Abort& abort) {
  // An exit status has eight bits, and a failure must not wrap around to success.
  const int low_bits = abort.exit_status & 0xff;
  return {low_bits == 0 && abort.exit_status != 0 ? 1 : low_bits,
          fmt::format("{} stopped the job: {}", who, abort.reason)};
}

JobExit job_exit_for_stray(std::string_view who, std::string_view program) {
  return {
      protocol::exit_stopped_by_ferry,
      fmt::format("{}: {} has loaded MPI without ferry's library, and would run as a job of its "
                  "own; a wrapper must pass the environment on, and a container must see "
                  "ferry's directory (see docs/reference/mpi.md)",
                  who, program)};
}

JobExit job_exit_for_failed_start(std::string_view who, const Error& error) {
  constexpr std::int32_t exit_not_executable = 126;
  const int number = error.error_number;
  const std::int32_t status = number == ENOENT || number == ENOTDIR ? protocol::exit_program_missing
                              : number == EACCES || number == ENOEXEC
                                  ? exit_not_executable
                                  : protocol::exit_stopped_by_ferry;
  return {status, fmt::format("{} did not start: {}", who, error.message)};
}

JobExit job_exit_for_second_start(std::string_view who) {
  return {protocol::exit_stopped_by_ferry,
          fmt::format("{} has started MPI a second time; its first MPI program must call "
                      "MPI_Finalize and exit before that",
                      who)};
}

std::string warning_of_killed(std::string_view who, const std::vector<std::string>& names,
                              bool fails_job) {
  if (names.empty()) return "";
  return fmt::format(
      "ferry: {}: killed {}, still running {:g} s after the rank had ended{}; give --leftovers "
      "wait to let such a command finish{}\n",
      who, fmt::join(std::set(names.begin(), names.end()), ", "),
      to_seconds(timeouts::last_processes),
      fails_job ? " away from its first node, to which later files could not go home" : "",
      fails_job ? ", or --leftovers kill if its loss is no failure" : "");
}

}  // namespace ferry::agent
