// What follows a failed attempt of a DrainTask, for its rank and for those that depend on it.
//
// - The outcome's RetryPolicy says whether the rank tries again, when, and at which other node.
// - Attempts are limited, and those that have stalled the job more tightly. A lack of room counts
//   against neither limit, and no limit holds before a deadline.
// - A node that hears from nobody does not blame its destination.
// - A rank whose twin has failed gets no second twin.
// - A drain that cannot empty its node moves nothing: once one rank is given up, the others' moves
//   are called off, except those that have already stalled the job.
// - A refusal that is retried is reported only if it turns out to be the last.
#include <algorithm>

#include "base/check.h"
#include "base/timeouts/moves.h"
#include "protocol/drain/task.h"
#include "protocol/transfer/roster.h"

namespace ferry::protocol::drain {

using move::Ending;
using move::RetryPolicy;

// None of these limits holds before a deadline.
constexpr std::uint32_t attempts_max = 24;
constexpr std::uint32_t stalls_max = 4;

// Every obstacle gets a few retries, because it may pass soon: a name lookup, for example, opens a
// socket for a moment. An order with a timeout retries a transient obstacle until that timeout.
constexpr std::uint32_t backoffs_max = 4;

namespace {

// Another node may have room, and each is tried at most once for the same lack.
bool lacked_room(RetryPolicy policy) {
  return policy == RetryPolicy::undrain || policy == RetryPolicy::free_slot ||
         policy == RetryPolicy::make_room;
}

// A twin's snapshot stalls it too.
bool has_stalled_the_job(const move::Outcome& outcome) {
  return outcome.ending == Ending::aborted &&
         (outcome.last_phase != MovePhase::precopy || outcome.method == move::Method::replay);
}

}  // namespace

void DrainTask::on_move_ended(move::Outcome outcome, bool found_child, Instant heard_at,
                              Instant now) {
  const std::size_t ended = std::erase(moving_, outcome.rank);
  FERRY_CHECK(ended == 1);
  std::erase(planned_, outcome.rank);
  if (measuring_link_ == outcome.rank) measuring_link_.reset();
  attempts_[outcome.rank].forks = found_child;
  if (!note_end_in_waves(outcome)) return;
  // If this node hears from no node at all, the failure says nothing about the destination.
  const bool cut_off = now - heard_at > timeouts::source_isolated;
  if (cut_off && outcome.retry_policy == RetryPolicy::try_elsewhere)
    outcome.retry_policy = RetryPolicy::try_later;
  if (outcome.retry_policy == RetryPolicy::look_again) {
    const bool is_first = attempts_[outcome.rank].doubted.insert(outcome.destination).second;
    if (!is_first) outcome.retry_policy = RetryPolicy::try_elsewhere;
  }
  end_attempt(std::move(outcome), now);
}

void DrainTask::end_attempt(move::Outcome outcome, Instant now) {
  const bool again = plan_retry(outcome, now);
  Attempts& attempts = attempts_[outcome.rank];
  if (!again) attempts.closed_at = now;
  if (!outcome.reason.empty()) {
    const double delay = to_seconds(std::max(attempts.next_at, now) - now);
    log(LogLevel::warning, "rank {}: {} in its {} phase: {}; {}", outcome.rank,
        name_of(outcome.ending), name_of(outcome.last_phase), outcome.reason,
        again ? fmt::format("retrying in {:g} s", delay) : "giving up");
  }
  uncharged_messages_ += outcome.control_messages;
  // A timeout that cuts a retry short must not hide why the rank had to wait.
  if (attempts.postponed && cancelled() && outcome.reason == cancel_reason_ &&
      outcome.last_phase <= attempts.postponed->last_phase)
    outcome = std::move(*attempts.postponed);
  attempts.postponed.reset();
  const bool has_cost_nothing = outcome.ending == Ending::refused || attempts.is_called_off;
  if (again && postpones(outcome.retry_policy) && has_cost_nothing) {
    attempts.postponed = std::move(outcome);
  } else {
    publish(std::move(outcome));
  }
}

bool DrainTask::plan_retry(const move::Outcome& outcome, Instant now) {
  Attempts& attempts = attempts_[outcome.rank];
  const RetryPolicy policy = outcome.retry_policy;
  attempts.last_reason = outcome.reason;
  attempts.last_policy = policy;
  if (policy == RetryPolicy::with_others) return !cancelled();
  const bool may_pass = policy == RetryPolicy::wait || policy == RetryPolicy::wait_for_turn;
  attempts.holds_freeze = !may_pass && !outcome.reason.empty();
  attempts.bars_order |= is_drain() && policy == RetryPolicy::remove_obstacle;
  const bool waits = policy == RetryPolicy::wait && (due_ != never || is_before_deadline(now));
  if (!lacked_room(policy)) {
    attempts.count += waits ? 0 : 1;
    attempts.stalls += has_stalled_the_job(outcome) ? 1 : 0;
  }
  note_destination(outcome, now);
  if (!plan_delay(attempts, policy, waits, now) || ends_attempts(policy) || cancelled())
    return false;
  const auto is_excluded = [&](NodeId node) { return attempts.excluded.contains(node); };
  const bool nowhere_else =
      !options_.only.empty() && std::ranges::all_of(options_.only, is_excluded);
  return is_before_deadline(now) ||
         (!nowhere_else && attempts.count < attempts_max && attempts.stalls < stalls_max);
}

// The root soon learns that a node is full or closed, and also when it no longer is. A node that
// the user has named is asked regardless, so it is asked only once.
void DrainTask::note_destination(const move::Outcome& outcome, Instant now) {
  Attempts& attempts = attempts_.at(outcome.rank);
  const RetryPolicy policy = outcome.retry_policy;
  if (outcome.method == move::Method::replay && !lacked_room(policy)) {
    attempts.twin_did_harm = true;
    if (postpones(policy)) attempts.suspected.insert(outcome.destination);
  }
  if ((policy == RetryPolicy::undrain || policy == RetryPolicy::free_slot) &&
      options_.only.empty()) {
    attempts.lost_races[outcome.destination] = now + timeouts::lost_race;
  } else if (excludes_destination(policy)) {
    attempts.excluded.insert(outcome.destination);
  }
}

// Returns false if the rank has waited often enough.
bool DrainTask::plan_delay(Attempts& attempts, RetryPolicy policy, bool waits, Instant now) {
  // What passes may be the move of another rank, which can outlast all backoffs.
  const bool has_waited = policy == RetryPolicy::wait && attempts.backoffs == backoffs_max;
  attempts.awaits_turn = (policy == RetryPolicy::wait_for_turn || has_waited) &&
                         std::ranges::any_of(moving_, [&](Rank other) {
                           return !attempts.is_inseparable || !attempts_.at(other).is_inseparable;
                         });
  // The copy may not fit beside the ranks, but one that stays is lost for certain.
  attempts.risks_peaks |=
      policy == RetryPolicy::wait_for_turn && !attempts.awaits_turn && is_before_deadline(now);
  if (policy == RetryPolicy::look_again) {
    attempts.next_at = now + timeouts::drain_backoff_min;
  } else if (waits || attempts.awaits_turn) {
    attempts.next_at = now + timeouts::transient_retry_interval;
  } else if (postpones(policy)) {
    if (attempts.backoffs == backoffs_max && !is_before_deadline(now)) return false;
    attempts.backoffs = std::min(attempts.backoffs + 1, backoffs_max);
    attempts.next_at = now + timeouts::drain_backoff_min * (1 << (attempts.backoffs - 1));
  }
  return true;
}

// Only the first of a group to fail is charged, and that may be another rank each time.
void DrainTask::share_limits(std::span<const placement::PlacedRank> placed) {
  std::map<NodeId, std::vector<Attempts*>> by_home;
  for (const placement::PlacedRank& each : placed) {
    if (each.is_inseparable)
      by_home[spec_.first_nodes.at(each.rank)].push_back(&attempts_.at(each.rank));
  }
  for (const auto& [home, group] : by_home) {
    for (const auto counter : {&Attempts::count, &Attempts::stalls, &Attempts::backoffs}) {
      const std::uint32_t most = std::ranges::max(group, {}, counter)->*counter;
      for (Attempts* attempts : group) attempts->*counter = most;
    }
    const bool twin_did_harm = std::ranges::any_of(group, &Attempts::twin_did_harm);
    for (Attempts* attempts : group) attempts->twin_did_harm = twin_did_harm;
  }
}

// Whether `rank` must not move unless `other` does.
bool DrainTask::depends_on(Rank rank, Rank other) const {
  const auto own = attempts_.find(rank);
  const auto others = attempts_.find(other);
  const bool is_tried = others != attempts_.end();
  if (is_tried && (others->second.bars_order || (is_drain() && others->second.closed_at)))
    return !others->second.closed_at || !others->second.last_reason.empty();
  if (spec_.first_nodes.at(rank) != spec_.first_nodes.at(other)) return false;
  return (own != attempts_.end() && own->second.is_inseparable) ||
         (is_tried && others->second.is_inseparable);
}

// Giving up on a rank that is about to exit is no failure.
bool DrainTask::may_be_exiting(Rank rank, const NodeState& node, Instant now) const {
  const Attempts& attempts = attempts_.at(rank);
  if (!attempts.closed_at) return false;
  const Duration since = now - *attempts.closed_at;
  return (since < timeouts::drain_tick && node.running.at(rank).stage >= RankStage::finalized) ||
         (since < timeouts::rank_exiting &&
          (attempts.last_policy == RetryPolicy::rank_exited || node.memory_bytes(rank) == 0));
}

// A drain that cannot empty its node moves nothing, and frees the room that it has booked.
void DrainTask::hold_back_dependents(const NodeState& node, Instant now) {
  for (const Rank rank : wanted(node)) {
    const auto found = attempts_.find(rank);
    if (found == attempts_.end() || std::ranges::count(moving_, rank) > 0) continue;
    const Attempts& attempts = found->second;
    if (attempts.closed_at ? attempts.last_reason.empty() || may_be_exiting(rank, node, now)
                           : !attempts.bars_order)
      continue;
    const std::string reason = transfer::describe_staying(rank, attempts.last_reason);
    for (const Rank other : remaining(node)) {
      if (other == rank || !depends_on(other, rank)) continue;
      if (std::ranges::count(moving_, other) > 0) {
        call_off(other, reason, node);
      } else if (attempts.closed_at) {
        give_up_with(other, reason, node, now);
      }
    }
  }
}

// A move that is still being inspected may have an obstacle of its own to report. One that has
// stalled the job is better finished.
void DrainTask::call_off(Rank rank, const std::string& reason, const NodeState& node) {
  const NodeState::Move& move = node.leaving.at(rank);
  Attempts& attempts = attempts_.at(rank);
  if (move.flushed || !(move.precopying || move.awaits_freeze()) || attempts.is_called_off) return;
  attempts.is_called_off = attempts.holds_freeze = true;
  actions_.emplace_back(AbortMove{rank, reason, RetryPolicy::with_others});
}

void DrainTask::give_up_with(Rank rank, const std::string& reason, const NodeState& node,
                             Instant now) {
  Attempts& attempts = attempts_[rank];
  attempts.closed_at = now;
  log(LogLevel::warning, "rank {}: giving up, as {}", rank, reason);
  if (!attempts.last_reason.empty()) return;
  attempts.last_reason = reason;
  attempts.last_policy = RetryPolicy::with_others;
  publish({rank, self_, self_, node.running.at(rank).epoch, Ending::refused, reason,
           RetryPolicy::with_others});
}

void DrainTask::publish(move::Outcome outcome) {
  outcome.cause = options_.cause;
  outcome.pinned = options_.pins;
  if (outcome.arrived() && outcome.method != move::Method::waves && !waves_warning_.empty())
    outcome.warning += (outcome.warning.empty() ? "" : "; ") + std::exchange(waves_warning_, "");
  outcome.control_messages = std::exchange(uncharged_messages_, 0);
  if (!options_.dry_run) actions_.emplace_back(RecordOutcome{outcome});
  outcomes_.push_back(std::move(outcome));
}

}  // namespace ferry::protocol::drain
