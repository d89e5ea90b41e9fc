// The witness's rules:
//
// - The first request decides a vote, and a later one gets that answer. Only the destination's
//   report of its outcome changes the vote afterwards.
// - Each vote has a new voter id, and a request with another id gets no answer. So a witness that
//   has restarted or forgotten a vote cannot grant it a second time.
// - A witness that retires takes no new vote, and asks its sources to find another. It serves the
//   votes that are under way for a limited time, and then forgets them.
#include "protocol/move/witness.h"

#include "base/check.h"
#include "base/overloaded.h"

namespace ferry::protocol::move {

void Witness::receive(NodeId from, MoveId move, const ToWitness& message) {
  std::visit(Overloaded{
                 [&](const Invite& invite) { accept(from, move, invite); },
                 [&](const RequestCommit& request) {
                   Vote* vote = find(move, request.voter);
                   if (!vote) return;
                   if (vote->vote_state == VoteState::open)
                     vote->vote_state = VoteState::commit_granted;
                   const bool granted = vote->vote_state == VoteState::commit_granted;
                   actions_.push_back({from,
                                       {move, granted ? ToDestination(Grant{vote->voter_id})
                                                      : AbortDestination{}}});
                 },
                 [&](const RequestAbort& request) {
                   Vote* vote = find(move, request.voter);
                   if (!vote) return;
                   if (vote->vote_state == VoteState::open)
                     vote->vote_state = VoteState::abort_granted;
                   tell_source(move, *vote, vote->vote_state);
                 },
                 [&](const OutcomeReport& outcome_report) {
                   Vote* vote = find(move, outcome_report.voter);
                   if (!vote) return;
                   vote->vote_state = outcome_report.committed ? VoteState::committed
                                                               : VoteState::destination_aborted;
                 },
                 [&](const Close&) { votes_.erase(move); },
             },
             message);
}

void Witness::accept(NodeId source, MoveId move, const Invite& invite) {
  if (forget_at_ != never) return tell_source(move, {.source = source}, VoteState::resigned);
  votes_.erase(votes_.lower_bound({move.incarnation, 0}),
               votes_.lower_bound({move.incarnation, invite.oldest_open}));
  if (!votes_.contains(move)) votes_[move] = {source, {incarnation_, ++voter_ids_issued_}};
  const Vote& vote = votes_.at(move);
  tell_source(move, vote, vote.vote_state);
}

Witness::Vote* Witness::find(MoveId move, VoterId voter) {
  const auto found = votes_.find(move);
  return found != votes_.end() && found->second.voter_id == voter ? &found->second : nullptr;
}

void Witness::retire(Instant now) {
  if (forget_at_ != never) return;
  forget_at_ = now + timing_.resignation;
  retry_.start(now);
  resign();
}

void Witness::rejoin() {
  forget_at_ = never;
  retry_.stop();
}

void Witness::tick(Instant now) {
  FERRY_CHECK((forget_at_ == never) == (retry_.due() == never));
  if (now >= forget_at_) votes_.clear();
  if (retry_.fires(now)) resign();
}

// A source that has consented ignores this. The witness serves that source until its vote ends.
void Witness::resign() {
  for (const auto& [move, vote] : votes_) tell_source(move, vote, VoteState::resigned);
}

void Witness::tell_source(MoveId move, const Vote& vote, VoteState vote_state) {
  actions_.push_back({vote.source, {move, ToSource(FromWitness{vote.voter_id, vote_state})}});
}

}  // namespace ferry::protocol::move
