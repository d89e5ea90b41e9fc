#include "agent/tree/suspension_watch.h"

#include "base/log.h"
#include "base/text.h"
#include "base/timeouts/job.h"
#include "scheduler/allocation.h"
#include "scheduler/queue.h"

namespace ferry::agent {

std::uint32_t own_allocation() {
  return parse_number<std::uint32_t>(scheduler::own_allocation()).value_or(0);
}

Duration suspension_poll_interval(const protocol::JobSpec& spec) {
  return protocol::tree::Timing(spec.node_timeout).brief_timeout /
         timeouts::suspension_polls_per_brief_timeout;
}

SuspensionWatch::SuspensionWatch(Context& context, Tree& tree)
    : context_(context), tree_(tree), timer_(context.loop) {
  restart();
}

void SuspensionWatch::restart() {
  if (context_.spec.agents.launcher != protocol::Launcher::slurm) return;
  timer_.every(suspension_poll_interval(context_.spec), [this] { poll(); });
}

void SuspensionWatch::poll() {
  const bool misses_ranks = tree_.is_root() && !tree_.sees_every_rank();
  has_told_ &= misses_ranks;
  if (!std::exchange(missed_ranks_, misses_ranks) || !misses_ranks || question_) return;
  const auto hear = [this](const Result<std::vector<scheduler::Suspended>>& suspended) {
    if (suspended &&
        scheduler::includes_job(*suspended, context_.spec, tree_.guess_overview().nodes)) {
      if (!std::exchange(has_told_, true))
        log_warning("tree: Slurm has suspended an allocation of the job; waiting for its ranks");
      tree_.excuse_silence();
    }
    question_.reset();
  };
  question_ = scheduler::suspended_allocations()(context_.loop, hear);
}

}  // namespace ferry::agent
