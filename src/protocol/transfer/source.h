// The state machine of the source of a transfer: all that one order takes to one other node.
//
// One move::Source books, beats and votes for all the ranks. This machine adds what differs between
// them: each has its own flush and stop, and a group may drop out until the consent. It owns every
// wait of one rank for another, so its driver keeps no state of the protocol.
//
// It is driven like a move::Source. A rank that has dropped out runs on at once, but joins no other
// transfer until this one is done: the witness knows a vote by its first rank.
#pragma once

#include "protocol/move/source.h"
#include "protocol/transfer/roster.h"

namespace ferry::protocol::transfer {

class Source {
 public:
  // Each action names the event that answers it. Until the consent, drop() may answer for one group
  // and abort() for all.
  struct Survey {};  // on_surveyed(): inspect the ranks and the node's files
  struct Poll {};    // on_polled(): ask the other nodes about shared files, and fence the locks
  struct Flush {     // on_flushed()
    Rank rank = 0;
  };
  struct Stop {  // on_stopped()
    Rank rank = 0;
  };
  struct Capture {};  // on_captured(): read the state of the stopped ranks
  struct Copy {};     // on_sent()
  struct Seal {};     // on_sealed(): send the agent's own state of the ranks, which ends the stream
  struct Resume {     // on_resumed(): end all work on the group, and let its ranks run on here
    GroupIndex group = 0;
  };
  struct Retire {  // the ranks have committed at the destination: kill their copies here
    std::vector<Rank> ranks;
  };
  struct Locate {  // on_located(), if the root of the tree can be reached
    Rank rank = 0;
  };
  // The actions of move::Source among these are for the whole transfer, and are answered as there.
  using Action =
      std::variant<Send, move::Send, Survey, Poll, move::Source::OpenHeartbeat,
                   move::Source::ConnectProbe, move::Source::ProbeCooldown,
                   move::Source::OpenStreams, move::Source::Precopy, move::Source::Replay, Flush,
                   Stop, Capture, Copy, Seal, Resume, Retire, Locate>;

  // The plan's rank and epoch are taken from the first group.
  Source(move::Source::Plan plan, std::vector<Members> groups, move::Timing timing, Instant now);

  void on_surveyed(move::MemoryNeeds memory, Bytes requirements, Instant now);
  void on_polled(Instant now);
  void on_heartbeat(Instant now) { move_.on_heartbeat(now); }
  void on_connect_probe_answered() { move_.on_connect_probe_answered(); }
  void on_streams_open(Instant now);
  void on_precopied(Instant now);
  void on_replayed(const std::set<Rank>& with_twins, Instant now);
  void on_flushed(Rank rank, std::uint32_t channels, std::uint32_t markers, Instant now);
  void on_stopped(Rank rank, Instant now);
  void on_captured(Instant now);
  void on_sent(Instant now);
  void on_sealed(Instant now);
  void on_resumed(GroupIndex group, Instant now);
  void on_located(Rank rank, Epoch epoch, Instant now);
  void receive(NodeId from, const Message& message, Instant now);
  void hear_witness(NodeId from, const move::FromWitness& message, Instant now);
  void tick(Instant now);

  // As in move::Source.
  void replay(Instant now);
  void proceed(Instant now);
  void keep_waiting(Instant now) { move_.keep_waiting(now); }
  void abort(std::string reason, move::RetryPolicy retry_policy, Instant now);

  // The rank cannot go, so its group stays. After the consent that aborts the whole transfer.
  void drop(Rank rank, std::string reason, move::RetryPolicy retry_policy, Instant now);

  std::vector<Action> take_actions();  // also checks the invariants
  Instant deadline() const { return std::min(move_.deadline(), roster_.deadline()); }
  const move::Source& move() const { return move_; }
  const Roster& roster() const { return roster_; }
  bool done() const { return move_.done() && resuming_.empty(); }
  // For each rank, once done. The first has the control messages that they have in common.
  std::vector<move::Outcome> outcomes() const;

 private:
  // What the ranks that still go are doing. move_ has the steps between polling and flushing.
  enum class Step : std::uint8_t {
    surveying,
    polling,
    preparing,
    flushing,
    stopping_twins,
    stopping_others,
    capturing,
    copying,
    sealing,
    sealed,
    resuming,
  };

  struct Flushed {
    std::uint32_t channels = 0;
    std::uint32_t markers = 0;
  };

  void advance(Instant now);
  bool take_next_step(Instant now);
  void translate(move::Source::Action action, Instant now);
  void forward(move::Send send);
  void stop_ranks(Step step);
  void leave_behind(const Drop& drop, Instant now);
  void resume(GroupIndex group);
  void drop_unflushed(Instant now);
  void tell_destination(decltype(Message::body) body);
  bool may_drop() const { return !has_consented_ && step_ != Step::resuming; }

  Roster roster_;  // does not change once has_consented_
  move::Timing timing_;
  move::Source move_;
  Step step_ = Step::surveying;  // never goes back
  std::set<Rank> awaited_;       // of those that go, the ranks whose flush or stop is unanswered
  std::set<Rank> with_twins_;
  std::map<Rank, Flushed> flushed_;
  Instant flush_ends_ = never;                                 // never, unless flushing
  std::optional<std::pair<move::MemoryNeeds, Bytes>> survey_;  // only while polling
  bool awaits_poll_ = false;                                   // only while polling or copying
  bool awaits_copy_ = false;                                   // only while copying
  bool has_consented_ = false;                                 // set once, after sealed
  std::set<GroupIndex> resuming_;                              // each group gets one Resume at most
  std::uint32_t notices_ = 0;                                  // sent and received
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::transfer
