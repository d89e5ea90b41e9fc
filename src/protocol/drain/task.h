// One order to take ranks off a node (a drain, a move or a dry run), from its first placement to
// its last attempt. It places the ranks, starts their moves, lets them freeze together, and
// retries.
//
// Its driver calls take_actions() after every event and performs them in order. It calls tick() at
// deadline(), and advance() after every other event and whenever the NodeState may have changed.
//
// task.cpp has the moves under way, placing.cpp their start, attempts.cpp the retries, and
// completion.cpp the end. in_time.cpp has deadlines and bad destinations, and costs.cpp what a
// pre-copy may cost. in_waves.cpp has drains in waves, and parted.cpp follows the Parting
// that they cause.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <utility>

#include "base/log.h"
#include "protocol/drain/common_stalls.h"
#include "protocol/drain/deadline.h"
#include "protocol/drain/parting.h"
#include "protocol/drain/planner.h"
#include "protocol/drain/precopy_budget.h"
#include "protocol/drain/spare_trial.h"
#include "protocol/drain/waves.h"
#include "protocol/fence/polls.h"
#include "protocol/job_spec.h"
#include "protocol/move/orders.h"
#include "protocol/move/precopy_time.h"
#include "protocol/move/source.h"
#include "protocol/placement/request.h"
#include "protocol/transfer/source.h"

namespace ferry::protocol::drain {

// What the driver sees of its node at the time of an event.
struct NodeState {
  struct Move {
    bool preparing = false;   // as in move::Source
    bool precopying = false;  // implies preparing
    bool can_freeze = false;  // prepared, and its driver is idle
    bool flushed = false;
    std::optional<move::PrecopyState> precopy;  // from the pre-copy's start until the flush
    bool replaying = false;
    move::TwinProgress twin;
    std::optional<double> link_bytes_per_second;  // once a MeasureLink has been answered
    NodeId destination = 0;
    bool has_destination_answered = false;
    bool awaits_method = false;       // as in move::Source; implies preparing
    Duration preparation{};           // as in move::Source
    std::uint64_t memory_bytes = 0;   // 0 until it is inspected
    bool awaits_inspections = false;  // of its transfer, before which the destination is not asked
    double cpu_seconds_per_byte = 0;  // of sending; set with link_bytes_per_second
    bool keeps_its_cpus = false;      // its destination has the same, and so is no faster
    bool sends_cargo_ahead = false;   // implies preparing
    bool is_failing = false;          // its whole transfer stays, and on_move_ended() will say why
    bool needs_local_files = false;   // its destination has other disks

    bool awaits_freeze() const { return can_freeze || replaying; }
  };

  std::map<Rank, RankReport> running;                // the ranks here that have not exited
  std::map<Rank, Move> leaving;                      // the moves of every task of this node
  bool sees_every_rank = true;                       // false on either side of a partition
  std::function<std::uint64_t(Rank)> memory_bytes;   // of a running rank; 0 once it is exiting
  std::function<move::RankProfile(Rank)> profile;    // of a move that awaits its freeze
  std::function<std::uint64_t()> free_memory_bytes;  // with every rank at its peak
  std::function<RankContents(Rank)> contents = [](Rank) { return RankContents(); };
  std::uint32_t cpus = 1;
  std::function<bool()> has_spare_cpus = [] { return true; };
  bool can_raise_cpu_share = true;  // so that its senders get more than one process does
  std::set<Rank> parted;            // are behind a closed gate; only their own order moves them
  std::set<Rank> awaiting_group;    // those of them that have come in a wave
  std::set<Rank> arriving;
  bool has_exited_ranks = false;
  bool is_rolled = false;  // as in NodeReport
  Cargo local_files;
  double link_limit = 0;  // in bytes a second, by the drivers of its interfaces; 0 if unknown
  // From before the order.
  double known_link_bytes_per_second = 1;  // above zero
  double known_slowdown = 0;               // as in Pace
};

// As far as the transfer's machine knows. Its driver adds the rest.
NodeState::Move state_of(const transfer::Source& source, Rank rank);

// Each action names the event that answers it, if one does.
struct RequestPlacement {      // on_placement()
  placement::Request request;  // the driver adds the ticket
};
// on_move_ended() for each rank; until then that rank is in NodeState::leaving.
struct StartTransfer {
  move::Source::Plan plan;  // the driver adds the id, probe_cooldown_until and oldest_open
  std::vector<transfer::Members> groups;
  std::vector<std::string> accepted;
  fence::NodeList node_list;
  DeclaredDirectories declared;
  std::vector<std::vector<Rank>> ties;  // for transfer::Source::tie()
};
// For the rank's whole transfer, except cut_precopy_short and release.
struct SteerMove {
  enum class Kind : std::uint8_t {
    allow_precopy,
    skip_precopy,
    keep_waiting,
    cut_cargo_short,  // only after skip_precopy
    cut_precopy_short,
    release,
    freeze
  };
  Rank rank = 0;
  Kind kind = Kind::keep_waiting;
};
struct AbortMove {
  Rank rank = 0;
  std::string reason;
  move::RetryPolicy retry_policy = move::RetryPolicy::none;
};
struct RenewForkGate {
  Rank rank = 0;
  Duration lease{};
};
struct RecordOutcome {  // in the job's history
  move::Outcome outcome;
};
struct ReportProgress {
  std::string waiting_for;
};
// In a dry run, the driver only looks whether the exited ranks could be handed over.
struct AdvanceHandover {  // on_handover() or on_handover_failed(), before any other event
  std::vector<std::string> accepted;
  DeclaredDirectories declared;
};
struct WarnOfLateness {  // at most once without a signal, and then once with one
  std::string reason;
  int signal = 0;  // for every rank of the job, unless it is 0
};
// Until OpenGate, no rank of the group may see that the others have other local files.
struct CloseGate {  // on_gate_closed(); from then on, on_gate_held() if a rank waits at either node
  std::vector<Rank> ranks;
  bool may_be_slow = false;  // the user has asked for waves
};
struct Log {
  LogLevel level = LogLevel::info;
  std::string line;
};
struct Complete {  // once, last
  move::Completion completion;
  std::string summary;  // the failure, with one rank's reason for those who get no outcomes
};
using Action = std::variant<RequestPlacement, StartTransfer, SteerMove, AbortMove, RenewForkGate,
                            RecordOutcome, ReportProgress, AdvanceHandover, Log, Complete,
                            MeasureLink, StartTwin, EndReplay, AskForStall, ProbePath,
                            WarnOfLateness, CloseGate, OpenGate, SendRecall, StopJob>;

class DrainTask {
 public:
  // With no `ranks` it takes all that are here, and is a drain unless it is a dry run. `spec` must
  // outlive the task.
  DrainTask(const JobSpec& spec, NodeId self, std::optional<std::vector<Rank>> ranks,
            const move::MoveOptions& options, Instant now);

  // Options that are not set keep their values, but no order's limits hold up another's deadline.
  void amend(const move::MoveOptions& options, Instant now);
  // That node is chosen only if no other has room.
  void avoid(NodeId node) { avoided_.insert(node); }
  // A group that is parted behind a gate is first brought together again.
  void cancel(const std::string& reason);
  // It is cancelled at once, and opens its gates.
  void on_job_end();
  // Before any other event, if the order is that recall's.
  void serve_recall(const Recall& recall);
  void advance(const NodeState& node, Instant now);
  void tick(const NodeState& node, Instant now);
  // `messages` is the number that it took to ask the root.
  void on_placement(const placement::Placement& answer, std::uint32_t messages,
                    const NodeState& node, Instant now);
  // Takes the place of the first request, for an order whose command has already asked the root.
  void on_cluster_view(const move::ClusterView& cluster_view, const NodeState& node, Instant now);
  // `heard_at` is when this node last heard from any other.
  void on_move_ended(move::Outcome outcome, bool found_child, Instant heard_at, Instant now);
  // In a dry run, before the move's end.
  void on_stall_answer(std::uint32_t stall, StallReadiness readiness) {
    common_stalls_.on_answer(stall, readiness);
  }
  void on_probe(NodeId node, std::optional<PathRate> found) { spare_trial_.on_probe(node, found); }
  void on_pace(PaceSample sample, const PaceSample& at_rest = {});  // as in PaceMeter
  // `waiting_for` is empty if the handover is complete.
  void on_handover(std::string waiting_for, const NodeState& node);
  void on_handover_failed(std::string failure, const NodeState& node);
  void on_gate_closed(const std::string& failure);  // if it has failed, the gate is open
  void on_gate_held();
  void on_recall_ended(NodeId from, const RecallEnded& answer);

  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }
  Instant deadline() const { return is_ending() ? next_tick_ : std::min(next_tick_, due_); }
  // While this holds, the task does not give up, and takes a crowded destination over none.
  bool is_before_deadline(Instant now) const { return power_off_.is_ahead(now); }
  bool wants_pace(const NodeState& node) const;  // whether on_pace() could still change the plan
  bool is_drain() const { return !ranks_ && !options_.dry_run; }
  bool awaits_machine() const { return awaits_machine_ && !done_ && !cancelled(); }
  bool is_held_up() const { return is_held_up_; }  // as in Lateness, at the last advance()
  // For the node's report, which must go to the root at once when this changes.
  std::uint32_t stalls_ready() const { return common_stalls_.stalls_ready(); }
  bool cancelled() const { return !cancel_reason_.empty(); }
  bool is_ending() const { return cancelled() || !deferred_cancel_.empty(); }
  // This node takes such a rank even if it is closed. No other may come back to its parted group.
  bool awaits_return_of(Rank rank) const { return parting_ && parting_->awaits_return_of(rank); }
  bool done() const { return done_; }
  std::uint64_t bytes_per_second() const { return options_.bytes_per_second; }

 private:
  // What has been tried for one rank. Each counter has a limit.
  struct Attempts {
    std::set<NodeId> excluded;  // nodes that failed as its destination; never chosen again
    std::map<NodeId, Generation> machines;  // that it has been sent to, the last at each place
    std::map<NodeId, Instant> lost_races;   // nodes that were full or closed; not chosen until then
    std::uint32_t count = 0;     // failed attempts, but for those that waited or lacked room
    std::uint32_t stalls = 0;    // those of them that have stalled the job
    std::uint32_t backoffs = 0;  // each backoff is twice as long as the one before
    std::uint32_t answers_without_room = 0;  // from the root, since the last attempt
    std::uint32_t failures_apart = 0;        // while others of its group have left in waves
    NodeId destination = 0;                  // of the last attempt
    move::RetryPolicy last_policy = move::RetryPolicy::none;
    Instant next_at;          // no attempt starts earlier
    std::string last_reason;  // empty unless the last attempt failed
    // The last attempt, if it was a refusal that is to be retried. It is not in outcomes_, and
    // gets there only if the task ends first.
    std::optional<move::Outcome> postponed;
    bool forks = false;                // the last attempt found a child process
    bool awaits_turn = false;          // no attempt starts while other ranks move
    bool twin_did_harm = false;        // an attempt with a twin has failed, perhaps because of it
    std::set<NodeId> suspected;        // or else because of these, its destinations; chosen last
    std::set<NodeId> doubted;          // have refused its files once; a second refusal is final
    std::optional<Instant> closed_at;  // when it arrived or was given up; no attempt follows
    bool is_inseparable = false;       // its group starts only when all of it can
    bool risks_peaks = false;          // it has been turned down for memory before a deadline
    // These three end with the start of its next attempt.
    bool holds_freeze = false;   // a drain's other moves wait for that attempt
    bool bars_order = false;     // the order cannot succeed now, so its other moves are called off
    bool is_called_off = false;  // for that reason

    void forget_destinations() { excluded.clear(), answers_without_room = 0; }
  };

  // A transfer of all the order's ranks, from which waves can be taken.
  struct FirstTransfer {
    std::map<Rank, placement::PlacedRank> ranks;
    std::vector<std::vector<Rank>> units;  // as in WaveUnit
    placement::Placement answer;
  };

  // The obstacle may be one that passes only once the gate opens.
  static constexpr std::uint32_t failures_apart_max = 2;

  // task.cpp
  void loosen_limits(const move::MoveOptions& options, Instant now);
  void amend_limits(const move::MoveOptions& options, Instant now);
  std::vector<Rank> wanted(const NodeState& node) const;     // the order's ranks that run here
  std::vector<Rank> remaining(const NodeState& node) const;  // wanted, and not closed
  bool awaits_mpi_init(const RankReport& rank, Instant now) const;
  std::vector<Rank> startable(const NodeState& node, Instant now) const;
  std::vector<move::PrecopyState> running_precopies(const NodeState& node) const;
  void supervise_precopies(const NodeState& node, Instant now);
  void renew_fork_gates(const NodeState& node);
  void start_planner(const PlannerInput& input, const NodeState& node);
  bool plan_freeze(const NodeState& node, bool must_wait, Instant now);
  void freeze_together(const NodeState& node, Instant now);
  template <class... Args>
  void log(LogLevel level, fmt::format_string<Args...> format, Args&&... args) {
    actions_.emplace_back(Log{level, fmt::format(format, std::forward<Args>(args)...)});
  }
  bool holds_freeze(const NodeState& node) const;

  // placing.cpp
  std::vector<Rank> group_here(Rank rank, const NodeState& node) const;
  placement::Request make_request(const NodeState& node, Instant now);
  std::vector<NodeId> find_followed_nodes() const;
  bool is_outdated(const placement::Request& request, const NodeState& node, Instant now) const;
  transfer::Member begin_attempt(const placement::PlacedRank& placed, const NodeState& node);
  void start_transfer(std::span<const placement::PlacedRank> ranks,
                      const placement::Placement& answer, const NodeState& node);
  void lack_room(Rank rank, placement::Lack lack, const placement::Request& request,
                 const NodeState& node, Instant now);
  bool may_borrow(const NodeState& node) const;
  bool must_crowd(const NodeState& node, Instant now) const;
  bool waits_for_machine(Rank rank, placement::Lack lack, const NodeState& node, Instant now);
  bool leaves_some_behind(Rank rank, const placement::Request& request) const;
  std::vector<Rank> left_out_of_order(Rank rank, const NodeState& node) const;  // of its group
  std::string describe_lack(Rank rank, placement::Lack lack, const NodeState& node) const;

  // attempts.cpp
  void end_attempt(move::Outcome outcome, Instant now);
  bool plan_retry(const move::Outcome& outcome, Instant now);
  void note_destination(const move::Outcome& outcome, Instant now);
  bool plan_delay(Attempts& attempts, move::RetryPolicy policy, bool waits, Instant now);
  void share_limits(std::span<const placement::PlacedRank> placed);
  bool depends_on(Rank rank, Rank other) const;
  bool may_be_exiting(Rank rank, const NodeState& node, Instant now) const;
  void hold_back_dependents(const NodeState& node, Instant now);
  void call_off(Rank rank, const std::string& reason, const NodeState& node);
  void give_up_with(Rank rank, const std::string& reason, const NodeState& node, Instant now);
  void publish(move::Outcome outcome);

  // in_time.cpp
  std::uint64_t bytes_of(Rank rank, const NodeState& node) const;
  std::map<NodeId, SpareTrial::Load> find_loads(const NodeState& node) const;
  std::optional<Duration> copy_time(const NodeState& node) const;  // of everything that is left
  Duration longest_preparation(const NodeState& node) const;
  Instant latest_freeze(const NodeState& node) const;
  bool try_spares(const NodeState& node, Instant now);
  void leave(const LeaveNode& bad, const NodeState& node);
  Cargo cargo_of(const NodeState& node) const;
  double share_to_send(const NodeState& node) const;
  bool finds_no_way(const NodeState& node) const;
  void warn_if_late(const NodeState& node, Instant now);
  void confirm_lateness(const NodeState& node, Instant now);
  void supervise_cargo(const NodeState& node, Instant now);
  void choose_methods(const NodeState& node, Instant now);

  // costs.cpp
  Pace pace(const NodeState& node) const;
  std::uint64_t moving_bytes(const NodeState& node) const;
  double expected_link_rate(const NodeState& node) const;
  const NodeState::Move* find_measured_move(const NodeState& node) const;  // may be null
  std::optional<NodeResources> measured_resources(const NodeState& node) const;
  bool awaits_link_rate(Rank ready, const NodeState& node);
  bool lacks_share_for_link(const NodeState& node) const;
  bool may_precopies_pay(const NodeState& node);
  void end_costly_precopies(const NodeState& node);

  // in_waves.cpp
  std::vector<std::vector<Rank>> find_wave_units(std::span<const placement::PlacedRank> ranks,
                                                 const NodeState& node) const;
  bool may_go_in_waves(const std::vector<std::vector<Rank>>& units, const NodeState& node) const;
  bool tries_waves(const NodeState& node, Instant now);
  std::vector<WaveUnit> weigh_units(const NodeState& node) const;
  std::string rule_out_waves(const NodeState& node, Instant now) const;
  bool takes_local_files(const NodeState& node) const;
  void advance_waves(const NodeState& node, Instant now);
  Waves::Input describe_waves(const NodeState& node, Instant now) const;
  std::string find_reason_to_hurry(const NodeState& node, Instant now) const;
  void start_wave(const std::vector<Rank>& ranks, const NodeState& node);
  bool note_end_in_waves(move::Outcome& outcome);
  void end_waves(const std::string& reason, const NodeState& node);
  void call_off_moves(const std::string& reason, const NodeState& node, bool even_if_frozen);

  // parted.cpp
  bool is_gated() const { return parting_ && parting_->is_gated(); }
  bool must_follow() const { return parting_ && parting_->must_follow(); }
  bool is_parted_by_other_order(Rank rank, const NodeState& node) const;
  std::vector<NodeId> allowed_destinations() const;
  bool holds_back_attempts() const;
  void follow_parting(const NodeState& node, Instant now);
  void serve_parting();
  void forget_refusals();
  void note_return(std::vector<move::Outcome> outcomes);
  bool is_refused_halfway(const NodeState& node) const;
  bool begins_recall(const NodeState& node);
  void turn_back_for_signal(const NodeState& node);

  // completion.cpp
  void complete_if_due(const NodeState& node, Instant now);
  std::string find_obstacle(const NodeState& node, Instant now) const;
  std::string find_failure(const NodeState& node) const;
  void complete(const NodeState& node);
  std::string summarize(const std::string& failure, const NodeState& node) const;

  const JobSpec& spec_;
  const NodeId self_;
  const std::optional<std::vector<Rank>> ranks_;
  move::MoveOptions options_;  // dry_run and cause never change; `accepted` includes the spec's
  const Instant began_;
  Instant due_ = never;   // when options_.timeout ends; never if there is no timeout
  Deadline power_off_;    // of all orders; the task outlasts it
  bool is_late_ = false;  // has said so; only turns true
  // The ranks run on, since they have been asked to save their state, or soon may be.
  bool awaits_deadline_ = false;
  Instant signal_due_ = never;  // set with awaits_deadline_
  bool has_signalled_ = false;  // only turns true
  bool is_held_up_ = false;
  Instant next_tick_;  // at most timeouts::drain_tick ahead
  // Has every rank that the task has tried to place. Entries are never removed.
  std::map<Rank, Attempts> attempts_;
  // The ranks whose moves have started and not ended, oldest first. Each is listed once, is in
  // NodeState::leaving, and has no closed_at.
  std::vector<Rank> moving_;
  std::set<NodeId> avoided_;          // chosen only if no other node has room; only grows
  std::vector<NodeId> alternatives_;  // of the last placement
  CommonStalls common_stalls_;        // only a drain's first attempts wait for other nodes
  // Of the next common freeze, from the end of the pre-copies until no move awaits that freeze. A
  // move that starts meanwhile joins the freeze, and gets no twin.
  std::optional<Planner> planner_;
  SpareTrial spare_trial_;
  // These two start anew whenever no move is under way.
  PaceMeter pace_meter_;
  PrecopyBudget precopy_budget_;
  std::optional<Rank> measuring_link_;  // not for the planner; it is in moving_
  bool awaits_machine_ = false;         // the root's last answer had no room, and one may come
  bool crowds_ = false;                 // must_crowd() held at that answer
  std::set<std::pair<NodeId, Generation>> useless_machines_;  // that were borrowed for this node
  bool has_new_pace_ = false;                                 // that precopy_budget_ has not seen
  std::vector<Rank> planned_;           // the ranks of moving_ that planner_ was made for
  std::optional<FirstTransfer> first_;  // from its start until waves are ruled out or over
  std::optional<Waves> waves_;          // it alone steers the moves; implies first_ and parting_
  std::set<Rank> in_waves_;             // those of moving_ that waves_ steers, or has steered
  std::string waves_failure_;           // of a move; the next advance() ends waves_
  bool has_tried_waves_ = false;        // only turns true; later attempts have one commit
  std::string waves_warning_;           // why --method waves was not followed
  bool has_new_notice_ = false;         // since waves_ began; the next advance() ends them
  std::optional<Parting> parting_;      // is never `over`
  bool is_way_back_ = false;            // of another node's Parting
  bool is_way_back_gated_ = false;
  std::string deferred_cancel_;          // its reason; implies is_gated()
  std::vector<move::Outcome> outcomes_;  // in the order of their ends; only grows
  // Of placements and retries; the next outcome counts them.
  std::uint32_t uncharged_messages_ = 0;
  // The root has not answered this. Meanwhile no second request is sent, and no move freezes,
  // because the answer may start more moves. Empty once the task is cancelled.
  std::optional<placement::Request> request_;
  // What the last advance() waited for, or empty if it waited for moves. A cancelled task keeps the
  // value for its report.
  std::string obstacle_;
  std::string logged_obstacle_;   // obstacle_ as of the last tick
  std::string handover_failure_;  // set just before the end
  std::string cancel_reason_;     // set once; no move starts or is told to freeze afterwards
  bool done_ = false;  // Complete has been issued; moving_ is empty, and no event may follow
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::drain
