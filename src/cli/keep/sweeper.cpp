#include "cli/keep/sweeper.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/installation.h"
#include "base/spawn.h"
#include "base/timeouts/job.h"
#include "cli/job_signals.h"
#include "scheduler/allocation.h"
#include "scheduler/members.h"
#include "scheduler/steps.h"

namespace ferry::cli {

Result<> start_sweeper() {
  const protocol::AgentOptions own{.allocation = scheduler::own_allocation(),
                                   .step_name = "ferry-sweep"};
  const scheduler::StepCommand step = scheduler::step_command(
      std::array{scheduler::own_node_name()}, own, {own_executable(), "keep", "--sweep"});
  const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDWR));
  Pipe output = FERRY_TRY(make_pipe());
  const pid_t srun =
      FERRY_TRY(spawn({step.arguments, {nothing.get(), output.write_end.get(), nothing.get()}}));
  output.write_end.reset();
  pollfd answer{.fd = output.read_end.get(), .events = POLLIN};
  poll(&answer, 1, static_cast<int>(timeouts::agent_start / 1ms));
  scheduler::leave_step(srun);
  waitpid(srun, nullptr, 0);
  if ((answer.revents & POLLIN) == 0) return fail("Slurm starts no step in its allocation");
  return {};
}

// The job's own warnings reach this step too.
Result<int> sweep_at_end() {
  ignore_signals_meant_for_job();
  const std::string first = scheduler::own_allocation();
  net::Loop loop;
  const net::Signals signals(loop, {SIGINT, SIGTERM}, [&](int) {
    const Result<scheduler::Roster> roster = scheduler::await_roster(first);
    if (!roster || (roster->has_first && !roster->is_ending)) return;
    if (scheduler::patiently([&] { return scheduler::end_allocations(roster->waiting()); }))
      loop.stop();
  });
  FERRY_TRY(write_all(STDOUT_FILENO, as_bytes("runs\n")));
  loop.run();
  return 0;
}

}  // namespace ferry::cli
