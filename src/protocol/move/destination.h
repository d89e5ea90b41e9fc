// The destination's part in the booking, the heartbeat and the vote of a transfer, whose ranks it
// treats as one. It runs them only after the source's consent and one grant. Until then it may
// abort, for any reason. A transfer::Destination drives it.
#pragma once

#include <utility>

#include "protocol/move/messages.h"
#include "protocol/move/timing.h"
#include "protocol/move_phase.h"

namespace ferry::protocol::move {

class Destination {
 public:
  struct Plan {
    MoveId id;
    NodeId source = 0;
    VoterId voter_id;  // never used before
  };

  // Each action names the event that answers it. Those from Book to Publish may instead be
  // answered by abort_move().
  struct Book {};      // on_booked(): take a slot and memory
  struct GetReady {};  // on_prepared(), and later on_streams_open()
  struct Receive {};   // on_received()
  struct Publish {};   // on_published(): give the rank's files their names
  struct Run {};       // on_released() and on_running(), or on_release_failed()
  struct Discard {};   // stop all of the above, and give back what was booked
  struct StopJob {
    std::string reason;
  };
  using Action = std::variant<Send, Book, GetReady, Receive, Publish, Run, Discard, StopJob>;

  Destination(Plan plan, Timing timing, Instant now);

  void on_booked(Instant now);
  void on_heartbeat(Instant now) { heard_at_ = now; }
  void on_prepared(Instant now, Prepared prepared = {});
  void on_streams_open(Instant now);
  void on_stream_broken(std::string reason, Instant now);
  void on_received(Instant now);
  // `needs_source_locks`: Run waits until the source has given up its copy.
  void on_published(bool needs_source_locks);
  void commit(Instant now);
  void on_source_unlocked() { source_unlocked_ = true; }
  void on_released(Instant now);
  void on_release_failed(std::string reason, bool may_have_run, Instant now);
  void on_running(std::uint32_t control_messages,
                  Instant now);  // the messages that resuming caused
  void receive(NodeId from, const ToDestination& message, Instant now);
  void tick(Instant now);

  // Does nothing once the move has committed.
  void abort_move(DestinationAborted why, Instant now);

  std::vector<Action> take_actions();  // also checks the invariants
  Instant deadline() const { return std::min(retry_.due(), timeout_at()); }
  MovePhase phase() const { return phase_; }
  const Plan& plan() const { return plan_; }
  const std::optional<RegisteredWitness>& witness() const { return witness_; }
  const DestinationAborted& abort_reason() const { return abort_reason_; }
  bool is_undecided() const { return step_ < Step::releasing; }
  bool can_commit() const { return step_ == Step::published; }
  bool has_failed() const { return step_ >= Step::destination_aborted; }  // or is forgotten
  // The result is final, and only has to reach the source.
  bool settled() const { return step_ >= Step::running; }
  bool done() const { return step_ == Step::done; }

 private:
  enum class Step : std::uint8_t {
    booking,
    preparing,
    prepared,
    receiving,
    ready,
    requesting,
    publishing,
    published,
    releasing,  // has told nobody, and can still abort if the process turns out to be dead
    committed,
    running,
    destination_aborted,
    done,
  };

  void request_commit(const Consent& consent, Instant now);
  void take_grant(NodeId from, const Grant& grant);
  void announce_commit(Instant now);
  void announce_abort(DestinationAborted why, Instant now);
  void close(Instant now);
  void announce(Step step, Instant now);
  void tell_state();
  void report_outcome();
  void tell_source(decltype(FromDestination::news) news);
  void tell_witness(ToWitness message);
  Instant timeout_at() const;
  Duration patience() const;

  Plan plan_;
  Timing timing_;
  // Never goes back. Only `published` and `releasing` lead to `committed`, which leads only to
  // `running`.
  Step step_ = Step::booking;
  Instant step_began_;                    // the timeouts from `committed` on count from here
  MovePhase phase_ = MovePhase::prepare;  // resume exactly if the move has committed
  Instant heard_at_;                      // the last message or heartbeat from the source
  Retry retry_;  // repeats the current state to the source; stopped when done
  std::optional<RegisteredWitness> witness_;  // set by a Consent that names plan_.voter_id
  bool has_been_ready_ = false;               // only turns true
  bool needs_source_locks_ = false;           // set once, by on_published()
  bool source_unlocked_ = false;              // only turns true
  DestinationAborted abort_reason_;           // set once, on entering destination_aborted
  std::uint32_t control_messages_ = 0;        // those that the source does not count; only grows
  Prepared prepared_;                         // set once
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::move
