// Local files travel only with ranks. So a job of one idle rank is started beside them, and
// drained.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/installation.h"
#include "base/log.h"
#include "base/spawn.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/rejoin.h"
#include "cli/keep/tender.h"
#include "cli/reach.h"
#include "protocol/report.h"

namespace ferry::cli {
namespace {

// A deadline spares the drain its wait for MPI_Init. With one node, it can crowd nobody.
constexpr const char* carriers_deadline = "--deadline=20";

// Whether that allocation still holds the role, and a successor runs.
bool is_to_be_carried(const scheduler::Roster& roster, const std::string& role,
                      const std::string& holder) {
  const RolePlan plan = plan_role(roster, role, {holder, role}, false);
  return plan.carries &&
         holder == (plan.holder != nullptr ? plan.holder->allocation
                                           : scheduler::allocation_of_ferry_sbatch());
}

}  // namespace

Result<int> carry_files(const std::string& role, const std::string& holder) {
  const std::string first = scheduler::allocation_of_ferry_sbatch();
  const RoleLocks locks(first);
  // A run that has the role may move the files by itself.
  for (const Instant limit = Clock::now() + timeouts::carry_files; !locks.try_to_take(role);
       std::this_thread::sleep_for(timeouts::members_poll_interval / 2)) {
    const Result<scheduler::Roster> now = scheduler::read_roster(first);
    if (now && !is_to_be_carried(*now, role, holder)) return 0;
    if (Clock::now() > limit) return 1;
  }
  const scheduler::Roster roster = FERRY_TRY(scheduler::read_roster(first));
  if (!is_to_be_carried(roster, role, holder)) return 0;
  const bool is_first = holder == first;
  const std::string& machine = is_first ? role : roster.find(holder)->node;
  const std::string job = fmt::format("files-{}-{}", first, role);
  const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDWR));
  const Fd words(memfd_create("ferry-carrier", MFD_CLOEXEC));
  const auto start = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(),
                     {"env", "--chdir=/", fmt::format("{}=1", carrier_variable), own_executable()});
    return spawn({std::move(arguments), {nothing.get(), nothing.get(), words.get()}});
  };
  const pid_t launcher = FERRY_TRY(start(
      {"run", "--job", job, "-n", "1", "--spares", "0", "--host", role, "sleep", "infinity"}));
  pid_t drain = 0;
  int status = 0;
  bool has_left = false;
  bool runs = true;
  for (Instant limit = Clock::now() + timeouts::carry_files; runs && Clock::now() < limit;
       std::this_thread::sleep_for(timeouts::borrow_retry_min)) {
    runs = waitpid(launcher, &status, WNOHANG) == 0;
    if (runs && drain == 0 && job_answers(job))
      drain = start({"drain", "--job", job, "--stay-on", carriers_deadline, machine}).value_or(0);
    const Result<scheduler::Roster> now = scheduler::read_roster(first);
    has_left = now && (is_first ? !now->first.contains(role) : now->find(holder) == nullptr);
    if (now && !is_to_be_carried(*now, role, holder)) break;
    int outcome = 0;
    if (drain > 0 && waitpid(drain, &outcome, WNOHANG) > 0) {
      drain = -1;
      if (is_first) limit = Clock::now() + timeouts::slurm_drain_retry;  // it may not shrink
    }
    if (outcome != 0) break;
  }
  if (runs && kill(launcher, SIGTERM) == 0) waitpid(launcher, &status, 0);
  if (has_left && runs && WEXITSTATUS(status) == 128 + SIGTERM) {
    say("the local files of {} have moved to another node, {}", machine,
        is_first ? "which has an allocation of its own" : "since Slurm wants it back");
    return 0;
  }
  lseek(words.get(), 0, SEEK_SET);
  say("cannot move the local files of {} to another node:", machine);
  return write_all(STDERR_FILENO, as_bytes(FERRY_TRY(read_to_end(words.get())))).map([] {
    return 1;
  });
}

}  // namespace ferry::cli
