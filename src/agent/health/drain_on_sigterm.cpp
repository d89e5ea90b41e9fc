#include "agent/health/drain_on_sigterm.h"

#include <csignal>

#include "base/log.h"
#include "base/timeouts/health.h"

namespace ferry::agent {
namespace {

// A node that is out of touch may only be cut off. So it counts, unless it is known to have no
// ranks, and is closed or has had a brief timeout to come back. A standing agent that has quit
// may be restarting, so its node gets that time too.
bool wants_to_go_on(const protocol::NodeView& node, bool may_come_back, bool is_standing) {
  if (node.report.quitting) return may_come_back && is_standing && node.report.ranks.empty();
  return node.in_touch || node.report.incarnation == 0 || !node.report.ranks.empty() ||
         (may_come_back && node.report.cordon == protocol::Cordon::open);
}

// The script cannot outlast this node, so Slurm's signal is a warning or the job's end, and no
// notice. The node must stay to take its files back.
bool is_for_whole_script(const Context& context, Ranks& ranks) {
  const auto& signals = ranks.step_signals().own();
  return context.spec.nodes[context.self].runs_batch_script && signals &&
         signals->of(SIGTERM) > 0 && context.spec.rejoin_config.ends_with_script;
}

}  // namespace

DrainOnSigterm::DrainOnSigterm(Context& context, Ranks& ranks, Tree& tree, Moves& moves,
                               net::Task on_free)
    : spec_(context.spec),
      ranks_(ranks),
      tree_(tree),
      moves_(moves),
      on_free_(std::move(on_free)),
      next_drain_(context.loop),
      next_check_(context.loop) {
  moves.cordon({Holder::sigterm});
  tree.report_now();
  if (is_for_whole_script(context, ranks)) return;
  next_drain_.after(timeouts::sigterm_check_interval, [this] { drain(); });
  next_check_.every(timeouts::sigterm_check_interval, [this] { check(); });
}

// If the ranks cannot leave, they keep running here. The sender of the signal can follow it with a
// harder one.
void DrainOnSigterm::drain() {
  const move::MoveOptions options{
      .cause = "SIGTERM to its agent",
      .deadline = signalled_at_ + spec_.auto_drain_config.notice - Clock::now()};
  moves_.drain_unasked({Holder::sigterm}, options, [this](const std::string& failure) {
    if (failure.empty()) return on_free_();
    log_warning("drain: retry in {:g} s, as the agent got SIGTERM", to_seconds(retry_delay_));
    next_drain_.after(retry_delay_, [this] { drain(); });
    retry_delay_ = std::min(2 * retry_delay_, timeouts::sigterm_drain_retry_max);
  });
}

// Only the root checks whether all agents are quitting, because it needs no message for that.
void DrainOnSigterm::check() {
  if (has_duties()) last_duty_ = Clock::now();
  if (Clock::now() > last_duty_ + timeouts::empty_node_exit) return on_free_();
  if (tree_.hops_to_root() > 0 || (ranks_.reports().empty() && !moves_.holds_files())) return;
  // The ranks get Slurm's signal, which may be a mere warning. It kills them when their time is up.
  if (spec_.agents.launcher == protocol::Launcher::slurm) return;
  if (spec_.rejoin_config.borrows) return;  // other machines may come for all its nodes
  const bool is_early = Clock::now() < signalled_at_ + tree_.timing().brief_timeout;
  const bool is_standing = spec_.agents.launcher == protocol::Launcher::none;
  tree_.request_cluster_view([&tree = tree_, is_early,
                              is_standing](const std::vector<protocol::NodeView>& nodes) {
    if (std::ranges::any_of(
            nodes, [=](const auto& node) { return wants_to_go_on(node, is_early, is_standing); }))
      return;
    tree.stop_job({128 + SIGTERM, "the job was stopped by SIGTERM to all its agents"});
  });
}

}  // namespace ferry::agent
