// A leaving rank's part in its drain::MoveGroup.
#include "agent/moves/outgoing.h"
#include "base/log.h"
#include "image/group_memory/departure.h"

namespace ferry::agent {

std::vector<image::NeighbourRank> Outgoing::neighbours() const {
  std::vector<image::NeighbourRank> found;
  for (const protocol::RankReport& other : move_context_.ranks.reports()) {
    const auto process = move_context_.ranks.process(other.rank);
    if (process)
      found.push_back({process->keeper_pid(), other.rank, local_->ranks.count(other.rank)});
  }
  return found;
}

std::shared_ptr<image::GroupMemoryDeparture> Outgoing::find_group_memory() const {
  for (const auto& [rank, other] : move_context_.leaving) {
    if (other->group_ == group_) return other->group_memory_;
  }
  return std::make_shared<image::GroupMemoryDeparture>();
}

// Placement has not seen a window that was made during the move. None is made after the flush.
void Outgoing::tie_sharing_ranks() {
  if (worker_state_->process->group_memory()->is_empty()) return;
  const std::vector<NodeId>& homes = move_context_.context.spec.first_nodes;
  for (const protocol::RankReport& other : move_context_.ranks.reports()) {
    if (other.shares_memory && homes[other.rank] == homes[rank()] && group_->is_alive(other.rank))
      group_->make_inseparable(other.rank);
  }
}

Result<> Outgoing::check_no_holder_stays() const {
  if (worker_state_->process->group_memory()->is_empty()) return {};
  std::vector<std::shared_ptr<image::GroupMemoryHoldings>> holdings;
  for (const auto& [each, other] : move_context_.leaving) {
    const auto process = move_context_.ranks.process(each);
    if (process && other->group_ == group_ && group_->is_inseparable(each))
      holdings.push_back(process->group_memory());
  }
  return image::check_no_holder_stays(holdings);
}

void Outgoing::report_to_group() {
  // Until its files are accepted the rank may yet stay, so the others wait for it.
  if (worker_state_->are_files_accepted && machine().destination_disks().empty())
    group_->set_brings_no_files(rank());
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
  follow_local_transfer();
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
