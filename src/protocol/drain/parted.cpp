// How a DrainTask brings together the ranks that its waves have parted.
//
// Behind a gate they cannot stay apart. So the others follow in a plain copy, even if the order is
// called off, and if they are refused, those that have left come back. Without a gate these come
// back only if the drain fails, so that it moves all ranks or none.
#include <algorithm>

#include "base/timeouts/moves.h"
#include "protocol/drain/task.h"

namespace ferry::protocol::drain {
namespace {

// The obstacle may be one that passes only once the gate opens.
constexpr std::uint32_t failures_apart_max = 2;

// Of the way back, while a rank waits at its gate. They take from 2.5 minutes to half an hour. It
// is a count, so that the time for which a scheduler suspends the agents is no part of it.
constexpr std::uint32_t failures_while_held_max = 300;

}  // namespace

void DrainTask::on_gate_held() {
  if (is_gated()) parting_->is_held = true;
}

std::vector<NodeId> DrainTask::allowed_destinations() const {
  return must_follow() ? std::vector{parting_->destination} : options_.only;
}

// Until the last wave has ended, it is open on which side of the gate its ranks are.
bool DrainTask::holds_back_attempts() const {
  return waves_ || !in_waves_.empty() || (parting_ && parting_->next_recall) ||
         (is_gated() && !must_follow());
}

void DrainTask::follow_parting(const NodeState& node, Instant now) {
  if (waves_ || !moving_.empty() || parting_->gate == Parting::Gate::closing) return;
  if (parting_->next_recall) return recall(node, now);
  if (parting_->ahead.empty() || (is_gated() && !has_ranks_behind(node)))
    return end_parting(parting_->ahead.empty());
  if (!is_gated() || request_ || !is_refused_halfway(node)) return;
  parting_->next_recall = now;
  recall(node, now);
}

bool DrainTask::has_ranks_behind(const NodeState& node) const {
  return !group_here(parting_->ahead.begin()->first, node).empty();
}

bool DrainTask::is_refused_halfway(const NodeState& node) const {
  const auto cannot_follow = [&, to = parting_->destination](Rank rank) {
    const auto found = attempts_.find(rank);
    return found != attempts_.end() &&
           (found->second.closed_at || found->second.excluded.contains(to) ||
            found->second.lost_races.contains(to));
  };
  return parting_->failures >= failures_apart_max ||
         std::ranges::any_of(wanted(node), cannot_follow);
}

// For ranks without a gate, when the task is about to end. A node with a deadline is better empty.
bool DrainTask::begins_recall(const NodeState& node, Instant now) {
  if (!parting_ || !is_drain() || power_off_.is_set() || wanted(node).empty()) return false;
  parting_->next_recall = now;
  return true;
}

bool DrainTask::awaits_return_of(Rank rank) const {
  return parting_ && parting_->next_recall && parting_->ahead.contains(rank);
}

Recall DrainTask::make_recall() const {
  Recall recall{.accepted = options_.accepted, .is_urgent = is_gated()};
  for (const auto& [rank, epoch] : parting_->ahead) recall.ranks.push_back({rank, epoch});
  return recall;
}

void DrainTask::recall(const NodeState& node, Instant now) {
  const auto is_back = [&](const auto& entry) { return node.running.contains(entry.first); };
  if (const bool are_back = std::ranges::all_of(parting_->ahead, is_back);
      are_back || parting_->is_recall_over) {
    for (const auto& [rank, epoch] : parting_->ahead) attempts_.at(rank) = {};
    for (auto& [rank, attempts] : attempts_) attempts.stalls = attempts.backoffs = 0;
    return end_parting(are_back);
  }
  if (now < *parting_->next_recall) return;
  if (!std::exchange(parting_->has_recalled, true))
    log(LogLevel::warning, "the other ranks cannot follow, so those that have left come back");
  parting_->next_recall = now + timeouts::move_retry;
  actions_.emplace_back(SendRecall{parting_->destination, make_recall()});
}

void DrainTask::on_recall_ended(NodeId from, const RecallEnded& answer) {
  if (!parting_ || !parting_->next_recall || from != parting_->destination ||
      answer.ranks != make_recall().ranks)
    return;
  if (!answer.failure.empty())
    log(LogLevel::warning, "the way back has failed: {}", answer.failure);
  parting_->is_recall_over |= answer.failure.empty() || !is_gated();
  if (!parting_->is_recall_over && parting_->is_held &&
      ++parting_->failures_while_held % failures_while_held_max == 0)
    actions_.emplace_back(StopJob{answer.failure});
}

void DrainTask::end_parting(bool are_all_here) {
  if (is_gated()) actions_.emplace_back(OpenGate{are_all_here});
  parting_.reset();
  if (!deferred_cancel_.empty()) cancel(std::exchange(deferred_cancel_, {}));
}

}  // namespace ferry::protocol::drain
