// How a DrainTask follows its Parting.
#include <algorithm>

#include "base/overloaded.h"
#include "protocol/drain/task.h"

namespace ferry::protocol::drain {

void DrainTask::on_gate_held() {
  if (parting_) parting_->on_held();
}

void DrainTask::on_recall_ended(NodeId from, const RecallEnded& answer) {
  if (parting_) parting_->on_recall_ended(from, answer);
}

void DrainTask::serve_recall(const Recall& recall) {
  is_way_back_ = true;
  is_way_back_gated_ = recall.is_gated;
}

bool DrainTask::is_parted_by_other_order(Rank rank, const NodeState& node) const {
  return node.parted.contains(rank) && !is_gated() && !is_way_back_;
}

std::vector<NodeId> DrainTask::allowed_destinations() const {
  return must_follow() ? std::vector{parting_->other_node()} : options_.only;
}

// Until the last wave has ended, it is open on which side of the gate its ranks are.
bool DrainTask::holds_back_attempts() const {
  return waves_ || !in_waves_.empty() || (parting_ && parting_->is_on_way_back()) ||
         (is_gated() && !must_follow());
}

void DrainTask::follow_parting(const NodeState& node, Instant now) {
  Parting::View view{.leaving = {moving_.begin(), moving_.end()},
                     .arriving = node.arriving,
                     .has_waves = waves_.has_value(),
                     .cannot_follow = !request_ && is_refused_halfway(node)};
  for (const auto& [rank, report] : node.running) view.running[rank] = report.epoch;
  parting_->advance(view, now);
  serve_parting();
}

void DrainTask::serve_parting() {
  for (Parting::Action& action : parting_->take_actions()) {
    std::visit(Overloaded{[&](Parting::FollowAgain) { forget_refusals(); },
                          [&](Parting::CameBack& it) { note_return(std::move(it.outcomes)); },
                          [&](Parting::Warn& it) { log(LogLevel::warning, "{}", it.text); },
                          [](Parting::ReportHold) {},  // only a destination does
                          [&](auto& order) { actions_.emplace_back(std::move(order)); }},
               action);
  }
  if (parting_->state() != Parting::State::over) return;
  parting_.reset();
  if (!deferred_cancel_.empty()) cancel(std::exchange(deferred_cancel_, {}));
}

void DrainTask::forget_refusals() {
  for (const Rank rank : parting_->group()) {
    if (parting_->is_ahead(rank)) continue;
    Attempts& attempts = attempts_.at(rank);
    attempts = {.last_reason = attempts.last_reason, .twin_did_harm = attempts.twin_did_harm};
  }
}

// The other node has put these moves into the job's history.
void DrainTask::note_return(std::vector<move::Outcome> outcomes) {
  std::ranges::move(outcomes, std::back_inserter(outcomes_));
  if (has_new_notice_) forget_refusals();
  for (auto& [rank, attempts] : attempts_) {
    if (parting_->is_ahead(rank)) attempts = {};
    attempts.stalls = attempts.backoffs = 0;
  }
}

bool DrainTask::is_refused_halfway(const NodeState& node) const {
  const auto cannot_follow = [&, to = parting_->other_node()](Rank rank) {
    const auto found = attempts_.find(rank);
    return found != attempts_.end() &&
           (found->second.closed_at || found->second.failures_apart >= failures_apart_max ||
            found->second.excluded.contains(to) || found->second.lost_races.contains(to));
  };
  return std::ranges::any_of(wanted(node), cannot_follow);
}

// For ranks without a gate, when the task is about to end. A node with a deadline is better empty.
bool DrainTask::begins_recall(const NodeState& node) {
  if (!parting_ || !is_drain() || power_off_.is_set() || wanted(node).empty()) return false;
  parting_->on_drain_failed();
  return true;
}

void DrainTask::turn_back_for_signal(const NodeState& node) {
  if (!parting_) return;
  parting_->on_late_signal();
  if (parting_->is_on_way_back()) call_off_moves("the ranks must save their state", node, false);
}

}  // namespace ferry::protocol::drain
