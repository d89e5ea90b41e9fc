// The source's part in the booking, the heartbeat and the vote of a transfer, whose ranks it treats
// as one. It leads the phases, and keeps the ranks until it knows the result of the vote. A
// transfer::Source drives it.
//
// The driver calls take_actions() after every event and performs the actions in order. It calls
// tick() at deadline(). Events that come too late are ignored.
#pragma once

#include <utility>

#include "protocol/move/messages.h"
#include "protocol/move/outcome.h"
#include "protocol/move/timing.h"

namespace ferry::protocol::move {

class Source {
 public:
  struct Plan {
    MoveId id;
    NodeId source = 0;
    NodeId destination = 0;
    std::vector<NodeId> witnesses;  // invited one after another, until one accepts
    bool dry_run = false;           // stop when the move is prepared
    Instant probe_cooldown_until;   // from the node's last ProbeCooldown
    bool precopies = true;
    bool awaits_method = false;     // the pre-copy waits for choose_method()
    std::uint64_t oldest_open = 0;  // for the Invite
    bool is_wave = false;           // the node's other ranks leave before or after these
  };

  // Each action names the event that answers it. Those from Inspect to Copy may instead be answered
  // by abort().
  struct Inspect {};      // on_inspected()
  struct OpenHeartbeat {  // on_heartbeat(), several times a second for as long as the destination
                          // lives
    VoterId destination;
  };
  // on_connect_probe_answered(), if the destination's port takes a connection, and on_probed()
  // after timing.connect_probe.
  struct ConnectProbe {};
  struct ProbeCooldown {  // the driver puts `until` into the plans of this node's later moves
    Instant until;
  };
  struct OpenStreams {  // on_streams_open()
    std::size_t count_max = 0;
    bool may_be_wide = false;
  };
  struct Precopy {};  // on_precopied()
  struct Replay {};   // on_replayed(), once the drain has ended it
  struct Flush {};    // on_flushed()
  struct Freeze {};   // on_frozen()
  struct Copy {};     // on_copied()
  struct ResumeAtSource {
  };  // on_resumed_at_source(): stop all of the above, and let the rank run on here
  struct KillSourceCopy {};  // kill the copy here
  struct Locate {};          // on_located(), if the root of the tree can be reached
  using Action =
      std::variant<Send, Inspect, OpenHeartbeat, ConnectProbe, ProbeCooldown, OpenStreams, Precopy,
                   Replay, Flush, Freeze, Copy, ResumeAtSource, KillSourceCopy, Locate>;

  Source(Plan plan, Timing timing, Instant now);

  void on_inspected(Instant now);
  void on_heartbeat(Instant now) { silence_ = {now}; }
  void on_connect_probe_answered() { silence_.answered = silence_.probe_sent; }
  void on_probed(bool is_cut_off, Instant now);  // from every node that the driver has tried
  void on_streams_open(Instant now);
  void on_precopied(Instant now);
  void on_replayed(Instant now);
  void on_flushed(Instant now);
  void on_frozen(Instant now);
  void on_copied(Instant now);
  void on_resumed_at_source(Instant now);
  // The root has some of the ranks, or all, in a later epoch. Only this move can have raised it.
  void on_located(bool has_all, Instant now);
  void receive(NodeId from, const ToSource& message, Instant now);
  void tick(Instant now);

  // A prepared move waits for proceed(), up to timing.gather, so that the ranks of a drain freeze
  // together.
  bool preparing() const { return step_ < Step::gathering; }
  bool precopying() const { return step_ == Step::precopying; }
  bool replaying() const { return step_ == Step::gathering && is_replaying_; }
  bool prepared() const { return step_ == Step::gathering && !is_replaying_; }
  bool awaits_method() const {
    return step_ == Step::registering && !invited_ && plan_.awaits_method;
  }
  void choose_method(bool precopies, Instant now);
  void replay(Instant now);  // before proceed()
  void proceed(Instant now);
  void keep_waiting(Instant now);  // restarts that wait

  // For any failure or cancellation. Once the vote has begun, the move may commit all the same.
  void abort(std::string reason, RetryPolicy retry_policy, Instant now);

  std::vector<Action> take_actions();  // also checks the invariants
  Instant deadline() const;
  MovePhase phase() const { return phase_; }
  // The source does not act on a lasting doubt, because it may be the node that is cut off. It
  // reports the doubt, and the root decides.
  bool is_withdrawing() const { return step_ == Step::withdrawing; }
  const Plan& plan() const { return plan_; }
  const std::optional<RegisteredWitness>& witness() const { return witness_; }
  const Bytes& destination_disks() const { return destination_disks_; }
  bool has_destination_answered() const { return destination_.has_value(); }
  Incarnation destination_agent() const { return destination_.value().incarnation; }  // once it has
  Duration preparation() const { return preparation_; }  // 0 until the destination is prepared
  bool has_destination_lost_stream() const { return has_destination_lost_stream_; }
  bool waits_out_outage() const { return silence_.outage > Duration(); }
  bool done() const { return step_ == Step::done; }
  const Outcome& outcome() const { return outcome_; }

 private:
  enum class Step : std::uint8_t {
    inspecting,
    booking,
    preparing,
    opening,
    registering,
    precopying,
    gathering,
    flushing,
    freezing,
    copying,
    voting,       // has consented
    withdrawing,  // has consented, and wants the rank back
    confirming,   // has given the rank up
    resuming_at_source,
    done,
  };

  struct Silence {  // how long the destination has been silent
    Instant began;
    bool probe_sent = false;
    bool answered = false;
    bool is_cut_off = false;  // by the last probe
    Duration outage{};        // from `began` until the last probe that found this node cut off
  };

  void hear_destination(const FromDestination& message, Instant now);
  void hear_witness(NodeId from, const FromWitness& message, Instant now);
  void invite_next_witness(Instant now);
  void precopy_if_registered(Instant now);
  void consent_if_ready(Instant now);
  void grant();
  void withdraw(Instant now);
  void resume_at_source(Instant now);
  void kill_source_copy(Instant now);
  void confirm(Instant now);
  void ask();
  void give_up_on_silence(Instant now);
  void give_up_waiting(Instant now);
  Instant timeout_at() const;
  Instant connect_probe_due() const;
  bool seems_starved() const;
  Duration silence_max() const;
  bool in_doubt() const { return step_ == Step::voting || step_ == Step::withdrawing; }
  bool expects_heartbeat() const { return step_ >= Step::booking && step_ <= Step::copying; }
  void enter(Step step, Instant now);
  void close();
  void tell_destination(ToDestination message);
  void tell_witness(NodeId node, ToWitness message);

  Plan plan_;
  Timing timing_;
  Step step_ = Step::inspecting;  // never goes back, nor from confirming to resuming_at_source
  Instant step_began_;            // the timeout of step_ counts from here
  MovePhase phase_ = MovePhase::prepare;  // never goes back
  Instant began_;
  Silence silence_;                     // reset by each message or heartbeat from the destination
  Retry retry_;                         // repeats ask(); stopped by each new step
  Duration preparation_{};              // set from opening on
  bool has_asked_ = false;              // set from booking on
  std::optional<VoterId> destination_;  // set from preparing on, and never changed
  bool is_replaying_ = false;           // counts only while gathering
  bool has_flushed_ = false;            // set from flushing on, which a dry run never reaches

  // At most one of invited_ and witness_ is set. Neither changes from voting on.
  std::size_t witnesses_tried_ = 0;  // at most plan_.witnesses.size()
  std::optional<NodeId> invited_;
  Instant invitation_ends_ = never;  // never, unless one is invited
  std::optional<RegisteredWitness> witness_;

  Bytes destination_disks_;  // set once, from the destination's Prepared

  bool has_destination_lost_stream_ = false;  // and its abort has ended the move

  bool copied_ = false;   // the source has sent the whole process; set from voting on
  bool ready_ = false;    // the destination has reported Ready; set from voting on
  bool granted_ = false;  // set only in voting; withdrawing needs this or a witness
  Outcome outcome_;       // committed from confirming on, and never otherwise
  std::vector<Action> actions_;
};

// Answers a message for a move that has no Source on this node. If this agent led that move, the
// move is over, and the answer is Close.
std::optional<Send> answer_stray(Incarnation self, NodeId from, MoveId move,
                                 const ToSource& message);

}  // namespace ferry::protocol::move
