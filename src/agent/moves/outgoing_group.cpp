// A leaving rank's part in its drain::MoveGroup.
#include "agent/moves/outgoing.h"
#include "base/log.h"

namespace ferry::agent {

std::vector<image::LocalNeighbour> Outgoing::neighbours() const {
  using enum image::NeighbourRank::Plan;
  std::vector<image::LocalNeighbour> found;
  for (const protocol::RankReport& other : move_context_.ranks.reports()) {
    const auto process = move_context_.ranks.process(other.rank);
    if (other.rank == rank() || !process) continue;
    const bool in_order = std::ranges::count(order_ranks_, other.rank) > 0;
    const auto otherwise = in_order ? leaves_separately : stays;
    found.push_back(
        {{other.pid, other.rank, group_->is_alive(other.rank) ? accompanies : otherwise},
         process->left_paths()});
    const std::vector<NodeId>& first_nodes = move_context_.context.spec.first_nodes;
    found.back().began_together = first_nodes.at(other.rank) == first_nodes.at(rank());
  }
  for (const auto& [exited, notes] : move_context_.ranks.notes_of_exited())
    found.push_back({{.rank = exited}, {}, notes});
  return found;
}

void Outgoing::report_to_group() {
  const image::FileAnswer& answer = worker_state_->file_answer;
  if (!answer.creates_names) group_->set_brings_no_files(rank());
  group_->set_has_twin(rank(), twin_progress().stage == move::TwinProgress::Stage::running);
  if (flush_sent_) group_->advance(rank(), GroupStep::flushing);
  group_->observe(machine());
}

void Outgoing::wait_for_group(GroupStep step) {
  group_->advance(rank(), step);
  awaited_step_ = step;
  follow_group();
  if (awaited_step_) log_debug("{}: waiting for the ranks that move with it", log_.subject());
  move_context_.on_change();
}

void Outgoing::follow_group() {
  report_to_group();
  if (const std::string parting = group_->describe_parting(); !parting.empty())
    return move_context_.tree.stop_job({protocol::exit_stopped_by_ferry, parting});
  if (std::string reason = group_->reason_to_stay(rank()); !reason.empty())
    return feed([reason](Source& source, Instant now) { source.on_companion_stayed(reason, now); });
  if (!group_->is_alive(rank()) || machine().phase() > protocol::MovePhase::commit) return;
  if (std::string reason = group_->reason_to_abort(rank()); !reason.empty())
    return abort(std::move(reason), move::RetryPolicy::with_others);
  if (awaited_step_ == GroupStep::flushing && group_->may_stop(rank())) {
    awaited_step_.reset();
    stop();
  } else if (awaited_step_ == GroupStep::stopped && group_->may_capture(rank())) {
    awaited_step_.reset();
    capture();
  } else if (awaited_step_ == GroupStep::sent) {
    companions_ = group_->companions_of(rank());
    if (!group_->have_reached(companions_, GroupStep::sent)) return;
    awaited_step_.reset();
    send_agent_state();
  } else if (awaited_step_ == GroupStep::ready &&
             group_->have_reached(companions_, GroupStep::ready)) {
    awaited_step_.reset();
    feed([companions = group_->enter_vote(rank(), companions_)](Source& source, Instant now) {
      source.on_copied(now, companions);
    });
  }
}

}  // namespace ferry::agent
