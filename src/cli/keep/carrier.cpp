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
#include "cli/watch/other_steps.h"
#include "protocol/report.h"

namespace ferry::cli {
namespace {

// A deadline spares the drain its wait for MPI_Init. With one node, it can crowd nobody.
constexpr const char* carriers_deadline = "--deadline=20";

// Whether that allocation still holds the role, and a successor runs.
bool is_to_be_carried(const scheduler::Roster& roster, const std::string& role,
                      const std::string& holder) {
  const RolePlan plan = plan_role(roster, role, {holder}, false, holder);
  return plan.carries && holder == plan.holder->allocation;
}

// A run with ranks in the role moves the files by itself, unless it has found some that it lacks.
bool is_left_to_carrier(const RoleLocks& locks, const ScriptFiles& script, const std::string& role,
                        const protocol::borrow::Holder& holder) {
  if (!locks.is_free(role) && !script.role(role).files.has_changed) return false;
  const auto in_use = find_nodes_in_use(holder.allocation, {holder.machine});
  return in_use && in_use->empty();
}

// Gives the machine that has the files, or nothing if they need no carrier any more.
Result<std::optional<std::string>> await_role(const RoleLocks& locks, const std::string& first,
                                              const std::string& role, const std::string& holder) {
  for (const Instant limit = Clock::now() + timeouts::carry_files; Clock::now() < limit;
       std::this_thread::sleep_for(timeouts::members_poll_interval / 2)) {
    const bool has_role = locks.try_to_close(role) && locks.try_to_take({role});
    if (const Result<ScriptFiles> script = ScriptFiles::read(first)) {
      const scheduler::Member* member = script->role(role).member;
      if (!is_to_be_carried(script->roster(), role, holder) || member == nullptr ||
          member->allocation != holder)
        return std::nullopt;
      std::string machine = member->node;
      if (has_role && is_left_to_carrier(locks, *script, role, {holder, machine})) return machine;
    }
    locks.release({role});
  }
  return fail("the local files of {} cannot move, since a run still uses them", role);
}

}  // namespace

Result<int> carry_files(const std::string& role, const std::string& holder) {
  const std::string first = scheduler::allocation_of_ferry_sbatch();
  const RoleLocks locks(first);
  const std::optional<std::string> found = FERRY_TRY(await_role(locks, first, role, holder));
  if (!found) return 0;
  const std::string& machine = *found;
  const std::string job = fmt::format("files-{}-{}", first, role);
  const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDWR));
  const Fd words(memfd_create("ferry-carrier", MFD_CLOEXEC));
  const auto start = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(),
                     {"env", "--chdir=/", fmt::format("{}=1", carrier_variable), own_executable()});
    return spawn({std::move(arguments), {nothing.get(), nothing.get(), words.get()}});
  };
  std::vector<std::string> line = {"run", "--job", job, "-n", "1", "--spares", "0", "--host", role};
  const RoleRecord record = FERRY_TRY(read_role_record(first));
  line.insert(line.end(), record.options().begin(), record.options().end());
  line.insert(line.end(), {"sleep", "infinity"});
  const pid_t launcher = FERRY_TRY(start(line));
  pid_t drain = 0;
  int status = 0;
  bool has_left = false;
  bool runs = true;
  for (Instant limit = Clock::now() + timeouts::carry_files; runs && Clock::now() < limit;
       std::this_thread::sleep_for(timeouts::borrow_retry_min)) {
    runs = waitpid(launcher, &status, WNOHANG) == 0;
    if (runs && drain == 0 && job_answers(job))
      drain = start({"drain", "--job", job, "--stay-on", carriers_deadline, machine}).value_or(0);
    if (drain > 0)
      limit = Clock::now() + timeouts::carry_files;  // a copy takes as long as it needs
    const Result<scheduler::Roster> now = scheduler::read_roster(first);
    has_left = now && now->find(holder) == nullptr;
    if (now && !is_to_be_carried(*now, role, holder)) break;
    int outcome = 0;
    if (drain > 0 && waitpid(drain, &outcome, WNOHANG) > 0) drain = -1;
    if (outcome != 0) break;
  }
  if (runs && kill(launcher, SIGTERM) == 0) waitpid(launcher, &status, 0);
  if (has_left && runs && WEXITSTATUS(status) == 128 + SIGTERM) {
    say("the local files of {} have moved to another node, since Slurm wants it back", machine);
    return 0;
  }
  lseek(words.get(), 0, SEEK_SET);
  say("cannot move the local files of {} to another node:", machine);
  return write_all(STDERR_FILENO, as_bytes(FERRY_TRY(read_to_end(words.get())))).map([] {
    return 1;
  });
}

}  // namespace ferry::cli
