#include "cli/step_poll.h"

#include "agent/run_program.h"
#include "base/log.h"
#include "base/timeouts/commands.h"
#include "cli/slurm/steps.h"

namespace ferry::cli {

StepPoll::StepPoll(net::Loop& loop, const protocol::JobSpec& spec, Console& console)
    : loop_(loop), spec_(spec), console_(console), timer_(loop) {
  console.keep_waiting(true);
  timer_.every(timeouts::slurm_step_poll_interval, [this] { poll(); });
}

void StepPoll::poll() {
  if (console_.sees_every_rank()) {
    in_touch_at_ = Clock::now();
    has_warned_ = false;
    squeue_.reset();
    return console_.keep_waiting(true);
  }
  if (squeue_) return;
  squeue_ = agent::run_program(loop_, slurm::steps_arguments(spec_.agents.allocation),
                               [this](const Result<std::string>& steps) { hear(steps); });
}

// A host that is cut off from the nodes may be cut off from the controller too.
void StepPoll::hear(const Result<std::string>& steps) {
  const bool waits = steps ? slurm::lists_agents(*steps, spec_)
                           : steps.error().error_number == 0 &&
                                 steps.error().message.find("Invalid job id") == std::string::npos;
  console_.keep_waiting(waits);
  if (waits && Clock::now() > in_touch_at_ + spec_.node_timeout &&
      !std::exchange(has_warned_, true))
    say("the job's ranks are out of reach; waiting for as long as Slurm may still run them");
  squeue_.reset();
}

}  // namespace ferry::cli
