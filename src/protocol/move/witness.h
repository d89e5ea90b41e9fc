// The third voter, for all the moves that one node witnesses. In each move it grants the first
// request, commit or abort. It also relays the result to a source that cannot hear its destination.
//
// Each Invite ends the votes of its source's finished moves, so lost Close messages cannot make its
// memory grow.
#pragma once

#include <map>
#include <utility>

#include "protocol/move/messages.h"
#include "protocol/move/timing.h"

namespace ferry::protocol::move {

class Witness {
 public:
  Witness(Incarnation incarnation, Timing timing)
      : incarnation_(incarnation), timing_(timing), retry_(timing.retry) {}

  void receive(NodeId from, MoveId move, const ToWitness& message);
  void tick(Instant now);

  // Accepts no new moves, and asks the sources to find another witness. idle() soon becomes true.
  void retire(Instant now);
  void rejoin();
  bool idle() const { return votes_.empty(); }

  std::vector<Send> take_actions() { return std::exchange(actions_, {}); }
  Instant deadline() const { return idle() ? never : std::min(retry_.due(), forget_at_); }

 private:
  struct Vote {
    NodeId source = 0;
    VoterId voter_id;  // never issued twice
    // A grant needs `open`, and no state leads back to `open`.
    VoteState vote_state = VoteState::open;
  };

  void accept(NodeId source, MoveId move, const Invite& invite);
  Vote* find(MoveId move, VoterId voter);
  void resign();
  void tell_source(MoveId move, const Vote& vote, VoteState vote_state);

  Incarnation incarnation_;
  Timing timing_;
  std::uint64_t voter_ids_issued_ = 0;  // only rises
  std::map<MoveId, Vote> votes_;
  Retry retry_;                // runs exactly while retired
  Instant forget_at_ = never;  // when votes_ is cleared; never unless retired
  std::vector<Send> actions_;
};

}  // namespace ferry::protocol::move
