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
                   if (vote->standing == Standing::open) vote->standing = Standing::commit_granted;
                   const bool granted = vote->standing == Standing::commit_granted;
                   actions_.push_back(
                       {from, {move, granted ? ToDestination(Grant{vote->seat}) : Withdraw{}}});
                 },
                 [&](const RequestAbort& request) {
                   Vote* vote = find(move, request.voter);
                   if (!vote) return;
                   if (vote->standing == Standing::open) vote->standing = Standing::abort_granted;
                   tell_source(move, *vote, vote->standing);
                 },
                 [&](const Testimony& testimony) {
                   Vote* vote = find(move, testimony.voter);
                   if (!vote) return;
                   vote->standing = testimony.committed ? Standing::committed : Standing::conceded;
                 },
                 [&](const Close&) { votes_.erase(move); },
             },
             message);
}

void Witness::accept(NodeId source, MoveId move, const Invite& invite) {
  if (forget_at_ != never) return tell_source(move, {.source = source}, Standing::resigned);
  const auto has_rank = [&](const auto& entry) { return entry.second.subject.rank == invite.rank; };
  FERRY_CHECK(std::ranges::count_if(votes_, has_rank) <= 1);
  const auto same_rank = std::ranges::find_if(votes_, has_rank);
  if (same_rank != votes_.end()) {
    const auto& [known_move, known] = *same_rank;
    if (known_move == move) return tell_source(move, known, known.standing);
    if (std::pair(invite.epoch, move) < std::pair(known.subject.epoch, known_move)) return;
    votes_.erase(same_rank);
  }
  const Vote& vote = votes_[move] = {source, invite, {incarnation_, ++seats_issued_}};
  tell_source(move, vote, vote.standing);
}

Witness::Vote* Witness::find(MoveId move, Seat voter) {
  const auto found = votes_.find(move);
  return found != votes_.end() && found->second.seat == voter ? &found->second : nullptr;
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

// A source that has consented ignores this, and is served until its vote ends.
void Witness::resign() {
  for (const auto& [move, vote] : votes_) tell_source(move, vote, Standing::resigned);
}

void Witness::tell_source(MoveId move, const Vote& vote, Standing standing) {
  actions_.push_back({vote.source, {move, ToSource(FromWitness{vote.seat, standing})}});
}

}  // namespace ferry::protocol::move
