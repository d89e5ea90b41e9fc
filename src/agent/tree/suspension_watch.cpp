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
  has_found_stopped_agent_ &= misses_ranks;
  if (!std::exchange(missed_ranks_, misses_ranks) || !misses_ranks || question_) return;
  const auto hear = [this](const Result<std::vector<scheduler::Suspended>>& suspended) {
    if (!suspended && scheduler::lacks_commands(suspended.error())) look_for_stopped_agent();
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

// Without Slurm's commands, an agent of another allocation that is silent while its kernel takes
// calls is taken to be suspended. The kernel stops taking them once its queue is full.
void SuspensionWatch::look_for_stopped_agent() {
  const protocol::tree::Overview overview = tree_.guess_overview();
  const auto first = parse_number<std::uint32_t>(context_.spec.agents.allocation).value_or(0);
  std::optional<NodeId> host;
  for (const protocol::tree::RankView& rank : overview.ranks) {
    if (rank.exited || tree_.is_in_touch(rank.location.node)) continue;
    const std::uint32_t reported = overview.nodes[rank.location.node].report.allocation;
    if ((reported != 0 ? reported : first) != own_allocation()) host = rank.location.node;
  }
  if (!host || own_allocation() == 0) return;
  if (has_found_stopped_agent_) return tree_.excuse_silence();
  const protocol::NodeSpec& node = context_.spec.nodes[*host];
  call_ = net::connect_to(
      context_.loop, node.address, timeouts::absent_node_answer,
      [this, name = node.name](const Result<Fd>& socket) {
        if (!socket) return;
        log_warning("tree: Slurm seems to have suspended {}; waiting for its ranks", name);
        has_found_stopped_agent_ = true;
        tree_.excuse_silence();
      });
}

}  // namespace ferry::agent
