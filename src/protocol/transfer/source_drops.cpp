// The ranks that stay at a transfer's source, and what each rank's attempt has come to.
#include <fmt/core.h>

#include "protocol/transfer/source.h"

namespace ferry::protocol::transfer {

using move::Ending;
using move::RetryPolicy;

void Source::tie(const std::vector<Rank>& ranks) {
  for (const Rank rank : ranks) std::ranges::replace(ties_, tie_of(rank), tie_of(ranks.front()));
}

void Source::abort(Failure failure, Instant now) {
  if (move_.outcome().reason.empty()) has_lost_stream_ = failure.has_lost_stream;
  move_.abort(std::move(failure.reason), failure.retry_policy, now);
  advance(now);
}

// A rank's own failure says more than that of another rank. It also says more than a lost stream,
// since a copy that fails here cancels its streams, and the destination's word of that may be
// first.
void Source::drop(Rank rank, Failure failure, Instant now) {
  const Ending ending = move_.outcome().ending;
  if (has_ended(rank) || ending == Ending::committed || ending == Ending::planned) return;
  const Failure known = failure_of(rank);
  if (known.reason.empty() || known.retry_policy == RetryPolicy::with_others ||
      (known.has_lost_stream && !failure.has_lost_stream))
    records_.at(rank).own_failure = failure;
  if (!known.reason.empty()) return;
  if (!may_drop()) {
    late_cause_ = rank;
    return abort(std::move(failure), now);
  }
  const Drop drop{roster_.group_of(rank).value(), rank, std::move(failure)};
  roster_.drop_here(drop, now);
  leave_behind(drop, now);
  advance(now);
}

// The destination keeps the ranks' booking until the other transfer's Prepare takes it over.
void Source::release(Rank rank, Instant now) {
  if (!goes(rank)) return;
  ties_[roster_.group_of(rank).value()] = std::ranges::max(ties_) + 1;
  drop(rank, {has_moved_on, RetryPolicy::with_others}, now);
  if (may_drop()) roster_.delay_notices(now);
}

void Source::drop_unflushed(Instant now) {
  const std::string reason =
      fmt::format("the rank did not answer for {:g} s; is it stopped?", to_seconds(timing_.flush));
  for (const Rank rank : std::set(awaited_)) drop(rank, {reason, RetryPolicy::none}, now);
}

// The roster has the drop already. The groups that are tied to its group follow.
void Source::leave_behind(const Drop& drop, Instant now) {
  for (GroupIndex group = 0; group < ties_.size(); ++group) {
    if (ties_[group] != ties_[drop.group]) continue;
    if (group != drop.group && !roster_.drop_here({group, drop.cause, drop.failure}, now)) continue;
    for (const Rank rank : roster_.ranks_of(group)) {
      awaited_.erase(rank);
      records_.at(rank).dropped_in = move_.phase();
    }
    resume(group);
  }
  if (roster_.is_empty()) return move_.abort(drop.failure.reason, drop.failure.retry_policy, now);
  last_to_end_ = roster_.going_ranks();
}

void Source::resume(GroupIndex group) {
  for (const Rank rank : roster_.ranks_of(group)) {
    resuming_.insert(rank);
    actions_.emplace_back(Work{Step::resume, rank});
  }
}

bool Source::has_ended(Rank rank) const {
  return !resuming_.contains(rank) && (move_.done() || !goes(rank));
}

MoveReport Source::report(Rank rank) const {
  MoveReport report{rank, plan().source, plan().destination, move_.phase()};
  if (roster_.goes(rank)) {
    report.in_doubt = move_.is_withdrawing();
  } else {
    const MovePhase last = records_.at(rank).dropped_in;
    report.phase = last >= MovePhase::flush ? MovePhase::resume : last;
  }
  return report;
}

Failure Source::failure_of(Rank rank) const {
  const move::Outcome& common = move_.outcome();
  const Drop* drop = roster_.find_drop(roster_.group_of(rank).value());
  if (drop == nullptr && common.ending == Ending::committed)
    return {common.reason, RetryPolicy::none};
  if (const std::optional<Failure>& own = records_.at(rank).own_failure) return *own;
  const Rank cause = drop ? drop->cause : late_cause_.value_or(rank);
  Failure failure = drop ? drop->failure
                         : Failure{common.reason, common.retry_policy,
                                   has_lost_stream_ || move_.has_destination_lost_stream()};
  if (cause == rank) return failure;
  // A rank that was itself only called off has already named the one that cannot go.
  if (failure.retry_policy == RetryPolicy::with_others) return failure;
  return {describe_staying(cause, failure.reason), RetryPolicy::with_others};
}

bool Source::doubts_other_paths(Rank rank) const {
  return uses_other_paths_ && failure_of(rank).has_lost_stream;
}

std::uint32_t Source::share_of_messages(Rank rank) const {
  const auto place = std::ranges::find(last_to_end_, rank);
  if (place == last_to_end_.end()) return 0;
  const std::size_t before = place - last_to_end_.begin();
  return (move_.outcome().control_messages + messages_ + before) / last_to_end_.size();
}

move::Outcome Source::outcome(Rank rank) const {
  const Record& record = records_.at(rank);
  move::Outcome outcome = move_.outcome();
  if (!roster_.goes(rank)) {
    outcome.ending = record.dropped_in == MovePhase::prepare ? Ending::refused : Ending::aborted;
    outcome.last_phase = record.dropped_in;
  }
  Failure failure = failure_of(rank);
  const bool excuses =
      doubts_other_paths(rank) && failure.retry_policy == RetryPolicy::try_elsewhere;
  outcome.reason = std::move(failure.reason);
  outcome.retry_policy = excuses ? RetryPolicy::try_later : failure.retry_policy;
  outcome.rank = rank;
  outcome.epoch = roster_.member(rank).epoch + (outcome.ending == Ending::committed ? 1 : 0);
  outcome.channels = record.channels;
  outcome.warning = record.finding.warning;
  outcome.control_messages = record.markers + share_of_messages(rank);
  return outcome;
}

}  // namespace ferry::protocol::transfer
