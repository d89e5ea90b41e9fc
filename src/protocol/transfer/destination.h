// The state machine of the destination of a transfer. One move::Destination books, beats and votes
// for all its ranks. They are exactly those that the consent names, and they commit in one step.
//
// The driver creates one for each Prepare of an unknown transfer, and drives it like a Source.
#pragma once

#include "protocol/move/destination.h"
#include "protocol/transfer/roster.h"

namespace ferry::protocol::transfer {

class Destination {
 public:
  using Move = move::Destination;

  struct Run {  // answered like Move::Run; may_have_run is true if any of the ranks may have
    std::vector<Rank> ranks;
  };
  struct Discard {  // end all work on the group, and give back what was booked for it
    GroupIndex group = 0;
  };
  // The actions of Move among these are for all groups that still go. Receive is answered by
  // on_rebuilt() for each of them, and by on_sealed().
  using Action = std::variant<Send, move::Send, Move::Book, Move::GetReady, Move::Receive,
                              Move::Publish, Run, Discard, Move::StopJob>;

  Destination(Move::Plan plan, const Message& prepare, move::Timing timing, Instant now);

  void on_booked(Instant now);
  void on_heartbeat(Instant now) { move_.on_heartbeat(now); }
  void on_prepared(move::Prepared prepared, Instant now);
  void on_streams_open(Instant now);
  void on_stream_broken(std::string reason, Instant now);
  void on_rebuilt(GroupIndex group, Instant now);
  void on_sealed(std::string warning, Instant now);
  void on_published(bool needs_source_locks, Instant now);
  void on_source_unlocked() { move_.on_source_unlocked(); }
  void on_released(Instant now);
  void on_release_failed(std::string reason, bool may_have_run, Instant now);
  void on_running(std::uint32_t control_messages, std::string warning, Instant now);
  void receive(NodeId from, const Message& message, Instant now);
  void hear_witness(NodeId from, const move::ToDestination& message, Instant now);
  void tick(Instant now);

  // Both do nothing once the transfer has committed. After the consent a drop aborts all groups.
  void abort(move::DestinationAborted why, Instant now);
  void drop(const Drop& drop, Instant now);

  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }
  Instant deadline() const { return std::min(move_.deadline(), roster_.deadline()); }
  const Move& move() const { return move_; }
  const Roster& roster() const { return roster_; }
  bool done() const { return move_.done(); }

 private:
  void advance(Instant now);
  void translate(Move::Action action);
  void take_consent(const Message& consent, Instant now);
  void leave_behind(const Drop& drop, Instant now);
  void tell_source(decltype(Message::body) body);
  bool may_drop() const { return !has_consent_ && move_.is_undecided(); }

  Roster roster_;  // does not change once has_consent_
  Move move_;
  std::set<GroupIndex> awaited_;       // of those that go, the groups that are not rebuilt
  std::optional<std::string> sealed_;  // the warning; from the seal until Ready
  bool has_consent_ = false;           // set once
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::transfer
