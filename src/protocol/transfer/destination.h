// The state machine of the destination of a transfer. One move::Destination books, beats and votes
// for all its ranks. They are exactly those that the consent names, and they commit in one step.
//
// The driver creates one for each Prepare of an unknown transfer, drives it like a Source, and
// drops it when it is done. Other messages for unknown transfers get no answer.
#pragma once

#include "protocol/move/destination.h"
#include "protocol/transfer/roster.h"

namespace ferry::protocol::transfer {

// Whether it is a Prepare that names each rank once, and only ranks of the job.
bool opens_transfer(const Message& message, std::uint32_t rank_count);

class Destination {
 public:
  // What the ranks that still go are doing. A step ends when the last of them has done it.
  enum class Step : std::uint8_t {
    list_needs,
    book,
    get_ready,
    book_extras,
    receive,
    vote,
    publish,  // give the rank's files their names
    check,    // the last look at whether its new process lives
    run,
    over,
  };

  // Each action names the event that answers it. Before `run`, drop() may answer for one rank and
  // abort() for all. From then on only on_release_failed() may.
  struct Book {  // on_booked(): take slots and memory
    std::vector<Rank> ranks;
  };
  struct BookExtras {  // on_prepared(): take memory for files, twins and streams
    std::vector<Rank> ranks;
  };
  // Answered by on_done(), but `publish` by on_published(), and `run` by on_released() and then
  // on_running().
  struct Work {
    Step step = Step::get_ready;
    Rank rank = 0;
  };
  struct Discard {  // end all work on the rank, and give back what was booked for it
    Rank rank = 0;
    std::string reason;  // empty if the source has given none
  };
  struct StopJob {
    Rank rank = 0;
    std::string reason;
  };
  using Action = std::variant<Send, move::Send, Book, BookExtras, Work, Discard, StopJob>;

  Destination(move::Destination::Plan plan, const Message& prepare, move::Timing timing,
              Instant now);

  void on_booked(Instant now);
  void on_prepared(move::Prepared prepared, Instant now);
  void on_heartbeat(Instant now) { move_.on_heartbeat(now); }
  void on_streams_open(Instant now);
  void on_stream_broken(std::string reason, Instant now);
  void on_done(Work work, Instant now);
  // `needs_source_locks`: the rank cannot run until the source has given up its copy.
  void on_published(Rank rank, bool needs_source_locks, Instant now);
  void on_source_unlocked(Rank rank);
  void on_released(Instant now);
  void on_release_failed(Rank rank, std::string reason, bool may_have_run, Instant now);
  void on_running(Rank rank, std::uint32_t control_messages, Instant now);
  void receive(NodeId from, const Message& message, Instant now);
  void hear_witness(NodeId from, const move::ToDestination& message, Instant now);
  void tick(Instant now);

  // For the source, with the next Prepared, Ready or Running.
  void note(Finding finding) { findings_[finding.rank] = std::move(finding); }

  // Both do nothing once the transfer has committed. After the consent a drop aborts all groups.
  void abort(Failure failure, Instant now);
  void drop(Rank rank, Failure failure, Instant now);
  // Drops the ranks that this later transfer has too.
  void make_way_for(const Message& prepare, const std::string& reason, Instant now);

  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }
  Instant deadline() const { return std::min(move_.deadline(), roster_.deadline()); }
  const move::Destination& move() const { return move_; }
  const move::Destination::Plan& plan() const { return move_.plan(); }
  const Roster& roster() const { return roster_; }
  const Needs& needs(Rank rank) const { return needs_.at(rank); }  // from Book on
  // Those that go. If the last has dropped out, all: the transfer has then failed as a whole.
  std::vector<Rank> listed_ranks() const;
  bool done() const { return move_.done(); }

 private:
  using Move = move::Destination;

  void advance(Instant now);
  bool take_next_step(Instant now);
  void begin(Step step);
  void translate(Move::Action action);
  void take_lists(const Message& message, Instant now);
  void take_consent(const Message& consent, Instant now);
  void leave_behind(const Drop& drop, Instant now);
  void tell_source(decltype(Message::body) body);
  bool may_drop() const { return !has_consent_ && move_.is_undecided(); }

  Roster roster_;  // does not change once has_consent_
  Move move_;
  Step step_ = Step::list_needs;  // never goes back
  std::set<Rank> awaited_;        // of those that go, the ranks that have not done step_
  std::map<Rank, Needs> needs_;
  std::map<Rank, Finding> findings_;
  std::set<Rank> locked_at_source_;     // those that wait for locks of their frozen copies
  std::optional<Rank> failed_release_;  // the first
  std::uint32_t control_messages_ = 0;  // that the ranks' resuming has caused
  bool has_consent_ = false;            // set once
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::transfer
