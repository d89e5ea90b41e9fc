// One order to take ranks off a node (a drain, a move or a dry run), from its first placement to
// its last attempt. It places the ranks, starts their moves, lets them freeze together, and
// retries.
//
// Its driver calls take_actions() after every event and performs them in order. It calls tick() at
// deadline(), and advance() after every other event and whenever the NodeState may have changed.
//
// task.cpp has the moves under way, attempts.cpp placement and retries, completion.cpp the end.
// in_time.cpp has deadlines and bad destinations.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <utility>

#include "base/log.h"
#include "protocol/drain/common_stalls.h"
#include "protocol/drain/deadline.h"
#include "protocol/drain/planner.h"
#include "protocol/drain/spare_trial.h"
#include "protocol/fence/polls.h"
#include "protocol/job_spec.h"
#include "protocol/move/orders.h"
#include "protocol/move/placement.h"
#include "protocol/move/precopy_time.h"
#include "protocol/move/source.h"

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
    bool awaits_method = false;      // as in move::Source; implies preparing
    Duration preparation{};          // that it took to get there
    std::uint64_t memory_bytes = 0;  // 0 until it is inspected

    bool awaits_freeze() const { return can_freeze || replaying; }
  };

  std::map<Rank, RankReport> running;               // the ranks here that have not exited
  std::map<Rank, Move> leaving;                     // the moves of every task of this node
  bool sees_every_rank = true;                      // false on either side of a partition
  std::function<std::uint64_t(Rank)> memory_bytes;  // of a running rank; 0 once it is exiting
  std::set<Rank>
      with_local_files;  // have written on the node's own disks; only on_cluster_view() reads it
  std::function<move::RankProfile(Rank)> profile;    // of a move that awaits its freeze
  std::function<std::uint64_t()> free_memory_bytes;  // with every rank at its peak
  std::uint32_t cpus = 1;
  std::function<bool()> has_spare_cpus = [] { return true; };
  bool has_exited_ranks = false;
  Cargo local_files;
  double link_limit = 0;  // in bytes a second, by the drivers of its interfaces; 0 if unknown
};

// Each action names the event that answers it, if one does.
struct RequestClusterView {};  // on_cluster_view()
struct StartMove {             // on_move_ended(); until then the rank is in NodeState::leaving
  move::Source::Plan plan;     // the driver adds the id and probe_cooldown_until
  std::vector<std::string> accepted;
  fence::NodeList node_list;
  std::vector<Rank> remaining;  // all that the order has yet to move
};
struct SteerMove {
  enum class Kind : std::uint8_t {
    allow_precopy,
    skip_precopy,
    keep_waiting,
    cut_precopy_short,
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
};
struct Log {
  LogLevel level = LogLevel::info;
  std::string line;
};
struct Complete {  // once, last
  move::Completion completion;
  std::string summary;  // the failure, with one rank's reason for those who get no outcomes
};
using Action = std::variant<RequestClusterView, StartMove, SteerMove, AbortMove, RenewForkGate,
                            RecordOutcome, ReportProgress, AdvanceHandover, Log, Complete,
                            MeasureLink, StartTwin, EndReplay, AskForStall, ProbePath>;

class DrainTask {
 public:
  // With no `ranks` it takes all that are here, and is a drain unless it is a dry run. `spec` must
  // outlive the task.
  DrainTask(const JobSpec& spec, NodeId self, std::optional<std::vector<Rank>> ranks,
            const move::MoveOptions& options, Instant now);

  void amend(const move::MoveOptions& options,
             Instant now);  // options that are not set keep their values
  void cancel(const std::string& reason);
  void advance(const NodeState& node, Instant now);
  void tick(const NodeState& node, Instant now);
  // Also accepts a view that was not requested.
  void on_cluster_view(const move::ClusterView& cluster_view, const NodeState& node, Instant now);
  // `heard_at` is when this node last heard from any other.
  void on_move_ended(move::Outcome outcome, bool found_child, Instant heard_at, Instant now);
  // Before on_move_ended(). These ranks share files on the node's own disk, so they are retried
  // together.
  void on_local_sharing(const std::set<Rank>& ranks) {
    sharers_.insert(ranks.begin(), ranks.end());
  }
  // In a dry run, before the move's end.
  void on_planned(Rank rank, Bytes local_use) { local_uses_[rank] = std::move(local_use); }
  void on_stall_answer(std::uint32_t stall, StallReadiness readiness) {
    common_stalls_.on_answer(stall, readiness);
  }
  void on_probe(NodeId node, std::optional<double> bytes_per_second) {
    spare_trial_.on_probe(node, bytes_per_second);
  }
  // `waiting_for` is empty if the handover is complete.
  void on_handover(std::string waiting_for, const NodeState& node);
  void on_handover_failed(std::string failure, const NodeState& node);

  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }
  Instant deadline() const { return cancelled() ? next_tick_ : std::min(next_tick_, due_); }
  // While this holds, the task does not give up, and takes a crowded destination over none.
  bool is_before_deadline(Instant now) const { return power_off_.is_ahead(now); }
  bool is_drain() const { return !ranks_ && !options_.dry_run; }
  // For the node's report, which must go to the root at once when this changes.
  std::uint32_t stalls_ready() const { return common_stalls_.stalls_ready(); }
  bool cancelled() const { return !cancel_reason_.empty(); }
  bool done() const { return done_; }
  std::uint64_t bytes_per_second() const { return options_.bytes_per_second; }

 private:
  // What has been tried for one rank. The counters only grow, and each has a limit in attempts.cpp.
  struct Attempts {
    std::set<NodeId> excluded;   // nodes that failed as its destination; never chosen again
    std::uint32_t count = 0;     // ended attempts; waits within an order's timeout do not count
    std::uint32_t aborts = 0;    // attempts that have stalled the job
    std::uint32_t backoffs = 0;  // each backoff is twice as long as the one before
    std::uint32_t views_without_room = 0;  // cluster views that showed no destination for it
    Instant next_at;                       // no attempt starts earlier
    std::string last_reason;               // empty unless the last attempt failed
    // The last attempt, if it was a refusal that is to be retried. It is not in outcomes_, and
    // gets there only if the task ends first.
    std::optional<move::Outcome> postponed;
    bool forks = false;                // the last attempt found a child process
    bool awaits_turn = false;          // no attempt starts while other ranks move
    bool twin_did_harm = false;        // an attempt with a twin has failed, perhaps because of it
    std::set<NodeId> suspected;        // or else because of these, its destinations; chosen last
    std::set<NodeId> doubted;          // have refused its files once; a second refusal is final
    std::optional<Instant> closed_at;  // when it arrived or was given up; no attempt follows
  };

  // task.cpp
  std::vector<Rank> wanted(const NodeState& node) const;     // the order's ranks that run here
  std::vector<Rank> remaining(const NodeState& node) const;  // wanted, and not closed
  bool awaits_mpi_init(const RankReport& rank, Instant now) const;
  std::vector<Rank> startable(const NodeState& node, Instant now) const;
  void supervise_precopies(const NodeState& node, Instant now);
  void renew_fork_gates(const NodeState& node);
  void start_planner(const PlannerInput& input, const NodeState& node);
  bool plan_freeze(const NodeState& node, bool must_wait, Instant now);
  void freeze_together(const NodeState& node, Instant now);
  template <class... Args>
  void log(LogLevel level, fmt::format_string<Args...> format, Args&&... args) {
    actions_.emplace_back(Log{level, fmt::format(format, std::forward<Args>(args)...)});
  }

  // attempts.cpp
  void avoid_suspected(std::vector<move::RankToPlace>& ranks,
                       std::span<const NodeView> nodes) const;
  void start_together(std::vector<move::RankToPlace>& ranks, std::vector<NodeView>& nodes,
                      const NodeState& node);
  void start_move(Rank rank, NodeId destination, std::span<const NodeView> nodes,
                  const NodeState& node);
  std::optional<NodeId> fallback_destination(Rank rank, std::span<const NodeView> nodes) const;
  void lack_room(Rank rank, bool has_slot, const NodeState& node, Instant now);
  void end_attempt(move::Outcome outcome, Instant now);
  bool plan_retry(const move::Outcome& outcome, Instant now);
  void publish(move::Outcome outcome);

  // in_time.cpp
  std::uint64_t bytes_of(Rank rank, const NodeState& node) const;
  std::map<NodeId, SpareTrial::Load> find_loads(const NodeState& node) const;
  std::optional<Duration> copy_time(const NodeState& node) const;  // of everything that is left
  Instant latest_freeze(const NodeState& node) const;
  bool try_spares(const NodeState& node, Instant now);
  void leave(const LeaveNode& bad, const NodeState& node);
  void choose_methods(const NodeState& node, Instant now);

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
  Instant due_ = never;  // when options_.timeout ends; never if there is no timeout
  Deadline power_off_;   // of all orders; the task outlasts it
  Instant next_tick_;    // at most timeouts::drain_tick ahead
  // Has every rank that the task has tried to place. Entries are never removed.
  std::map<Rank, Attempts> attempts_;
  // The ranks whose moves have started and not ended, oldest first. Each is listed once, is in
  // NodeState::leaving, and has no closed_at.
  std::vector<Rank> moving_;
  // The ranks from on_local_sharing(); only grows. None starts while another of them must wait.
  std::set<Rank> sharers_;
  std::optional<NodeId> common_destination_;  // the last one that start_together() chose
  CommonStalls common_stalls_;                // only a drain's first attempts wait for other nodes
  // Of the next common freeze, from the end of the pre-copies until no move awaits that freeze. A
  // move that starts meanwhile joins the freeze, and gets no twin.
  std::optional<Planner> planner_;
  SpareTrial spare_trial_;
  std::vector<NodeId> alternatives_;
  void avoid(NodeId) {}
  std::map<Rank, Bytes> local_uses_;     // from on_planned()
  std::vector<Rank> planned_;            // the ranks of moving_ that planner_ was made for
  std::vector<move::Outcome> outcomes_;  // in the order of their ends; only grows
  // Of cluster views and retries; the next outcome counts them.
  std::uint32_t uncharged_messages_ = 0;
  // A RequestClusterView is unanswered. Meanwhile no second request is sent, and no move freezes,
  // because the answer may start more moves. False once the task is cancelled.
  bool awaits_cluster_view_ = false;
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
