// The state machine of the source of a transfer: all that one order takes to one other node.
//
// One move::Source books, beats and votes for all the ranks. This machine adds what differs between
// them: each does every step for itself, and a group may drop out until the consent. It owns every
// wait of one rank for another, so its driver keeps no state of the protocol.
//
// The driver calls take_actions() after every event and performs the actions in order. It calls
// tick() at deadline(). Events that come too late are ignored. source.cpp has the steps, and
// source_drops.cpp the ranks that stay and the outcomes.
#pragma once

#include "protocol/move/source.h"
#include "protocol/report.h"
#include "protocol/transfer/roster.h"

namespace ferry::protocol::transfer {

class Source {
 public:
  // What the ranks that still go are doing. A step ends when the last of them has done it.
  enum class Step : std::uint8_t {
    inspect,
    poll,     // ask the other nodes about shared files
    prepare,  // the destination books and gets ready, and the streams open
    send_cargo_ahead,
    await_method,
    precopy,
    gather,  // the drain may start twins, and waits for its other transfers
    flush,
    stop_twins,
    stop_others,
    capture,  // read the state of the stopped rank
    send_cargo,
    send,
    seal,  // send the agent's own state of the rank, which ends its stream
    vote,
    resume,  // end all work on the rank, and let it run on here
  };

  // Each action names the event that answers it. Until the consent, drop() may answer for one rank
  // and abort() for all.
  struct Work {  // on_done(); a flush is answered by on_flushed()
    Step step = Step::inspect;
    Rank rank = 0;
  };
  struct Poll {  // on_polled(); for frozen ranks it also fences their locks
    bool is_frozen = false;
  };
  struct SendCargo {  // on_cargo_sent(): what travels once for several ranks
    bool is_frozen = false;
  };
  struct Replay {  // on_replayed(), once the drain has ended it
    Rank rank = 0;
  };
  struct Retire {  // the ranks have committed at the destination: kill their copies here
    std::vector<Rank> ranks;
  };
  struct Locate {  // on_located(), if the root of the tree can be reached
    Rank rank = 0;
  };
  // The actions of move::Source among these are answered as there.
  using Action = std::variant<Send, move::Send, Work, Poll, SendCargo, Replay, Retire, Locate,
                              move::Source::OpenHeartbeat, move::Source::ConnectProbe,
                              move::Source::ProbeCooldown, move::Source::OpenStreams>;

  Source(move::Source::Plan plan, std::vector<Members> groups, move::Timing timing, Instant now);

  void on_inspected(Needs needs, Instant now);
  void on_flushed(Rank rank, std::uint32_t channels, std::uint32_t markers, Instant now);
  void on_done(Work work, Instant now);
  void on_polled(Instant now);
  void on_cargo_sent(Instant now);
  void on_heartbeat(Instant now) { move_.on_heartbeat(now); }
  void on_connect_probe_answered() { move_.on_connect_probe_answered(); }
  void on_probed(bool is_cut_off, Instant now);
  void on_other_paths_chosen() { uses_other_paths_ = true; }  // than the listed address
  void on_streams_open(Instant now);
  void on_replayed(Rank rank, bool has_twin, Instant now);
  void on_located(Rank rank, Epoch epoch, Instant now);
  void receive(NodeId from, const Message& message, Instant now);
  void hear_witness(NodeId from, const move::FromWitness& message, Instant now);
  void tick(Instant now);
  void count_messages(std::uint32_t count) { messages_ += count; }  // of the tree

  // As in move::Source.
  void choose_method(bool precopies, Instant now);
  void replay(Rank rank, Instant now);
  void proceed(Instant now);
  void keep_waiting(Instant now) { move_.keep_waiting(now); }
  void abort(Failure failure, Instant now);

  // From now on these ranks go or stay together, since they share cargo.
  void tie(const std::vector<Rank>& ranks);
  // The rank cannot go, so its group stays. After the consent that aborts the whole transfer.
  void drop(Rank rank, Failure failure, Instant now);
  // Its group goes on in another transfer, without those that it is tied to. Before the flush.
  void release(Rank rank, Instant now);

  std::vector<Action> take_actions();  // also checks the invariants
  Instant deadline() const { return std::min(move_.deadline(), roster_.deadline()); }
  const move::Source& move() const { return move_; }
  const move::Source::Plan& plan() const { return move_.plan(); }
  const Roster& roster() const { return roster_; }
  Step step() const { return step_; }
  bool done() const { return move_.done() && resuming_.empty(); }

  bool goes(Rank rank) const { return step_ != Step::resume && roster_.goes(rank); }
  GroupIndex tie_of(Rank rank) const { return ties_.at(roster_.group_of(rank).value()); }
  const Finding& finding(Rank rank) const { return records_.at(rank).finding; }
  MoveReport report(Rank rank) const;
  // A rank that has dropped out ends before the others, and may then join another transfer.
  bool has_ended(Rank rank) const;
  move::Outcome outcome(Rank rank) const;  // final once it has ended
  // Nobody knows whether the destination or a network has broken a stream. So the next attempt is
  // to take the listed address alone, and only a failure there counts against the destination.
  bool doubts_other_paths(Rank rank) const;

 private:
  struct Record {
    Finding finding;
    std::uint32_t channels = 0;
    std::uint32_t markers = 0;
    bool has_twin = false;
    MovePhase dropped_in = MovePhase::prepare;  // if its group has dropped out
    std::optional<Failure> own_failure;         // as this end has found it
  };

  // source.cpp
  void advance(Instant now);
  bool take_next_step(Instant now);
  void begin(Step step);
  bool takes_part(const Member& member) const;
  void translate(move::Source::Action action, Instant now);
  void locate_next();
  void forward(move::Send send);
  void send_prepares();
  Message& tell_destination(decltype(Message::body) body);

  // source_drops.cpp
  void leave_behind(const Drop& drop, Instant now);
  void resume(GroupIndex group);
  void drop_unflushed(Instant now);
  Failure failure_of(Rank rank) const;  // without a reason unless it has failed
  std::uint32_t share_of_messages(Rank rank) const;
  bool may_drop() const { return !has_consented_ && step_ != Step::resume; }

  Roster roster_;  // does not change once has_consented_
  move::Timing timing_;
  move::Source move_;
  Step step_ = Step::inspect;       // never goes back
  std::set<Rank> awaited_;          // of those that go, the ranks that have not done step_
  std::set<Rank> resuming_;         // each rank resumes once at most
  std::map<Rank, Record> records_;  // of every rank
  std::vector<GroupIndex> ties_;    // for each group; equal for those that go or stay together
  std::vector<Needs> needs_;        // until the destination has them all
  Instant flush_ends_ = never;      // never, unless flushing
  bool awaits_poll_ = false;        // only in the poll, and from send_cargo until the seal
  bool has_consented_ = false;      // set once, in the vote
  bool uses_other_paths_ = false;   // only turns true
  bool has_lost_stream_ = false;    // and that has aborted the whole transfer
  std::optional<Rank> late_cause_;  // whose failure after the consent has done that
  std::vector<Rank> last_to_end_;   // their outcomes share the messages that all have in common
  std::uint32_t messages_ = 0;      // of those, the ones that move_ does not count
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::transfer
