// Which ranks of a DrainTask go where, and what follows a failed attempt.
#include <algorithm>

#include "base/check.h"
#include "base/timeouts/moves.h"
#include "protocol/drain/task.h"

namespace ferry::protocol::drain {

using move::Ending;
using move::RetryPolicy;

constexpr std::uint32_t attempts_max = 24;
constexpr std::uint32_t aborts_max = 4;  // each abort has stalled the job

// Every obstacle gets a few retries, because it may pass soon: a name lookup, for example, opens a
// socket for a moment. An order with a timeout retries a transient obstacle until that timeout.
constexpr std::uint32_t backoffs_max = 4;

// A cluster view can be one heartbeat old, so it may lack a node that has just started.
constexpr std::uint32_t views_without_room_max = 10;

namespace {

std::vector<NodeView> assume(const move::Assumptions& assumed, std::vector<NodeView> nodes) {
  for (const NodeId node : assumed.draining) {
    if (node < nodes.size()) nodes[node].report.cordon = Cordon::draining;
  }
  for (const auto& [node, memory_bytes, local_use] : assumed.moves) {
    if (node >= nodes.size()) continue;
    NodeReport& report = nodes[node].report;
    report.free_slots -= std::min(report.free_slots, 1U);
    report.free_memory_bytes -= std::min(report.free_memory_bytes, memory_bytes);
    report.moves.push_back({.destination = node});
  }
  return nodes;
}

}  // namespace

void DrainTask::on_cluster_view(const move::ClusterView& cluster_view, const NodeState& node,
                                Instant now) {
  if (cancelled()) return;
  awaits_cluster_view_ = false;
  uncharged_messages_ += cluster_view.messages;
  if (cluster_view.nodes.size() != spec_.node_count()) return;
  std::vector<move::RankToPlace> ranks;
  for (const Rank rank : startable(node, now))
    ranks.push_back({rank, node.memory_bytes(rank), attempts_[rank].excluded});
  std::vector<NodeView> nodes = assume(options_.assumed, cluster_view.nodes);
  avoid_suspected(ranks, nodes);
  start_together(ranks, nodes, node);
  const auto chosen = move::place(ranks, self_, nodes, options_.only);
  for (move::RankToPlace& rank : ranks) rank.memory_bytes = 0;
  const auto slots = move::place(ranks, self_, nodes, options_.only);

  for (std::size_t index = 0; index < ranks.size(); ++index) {
    const Rank rank = ranks[index].rank;
    if (!chosen[index] && !node.sees_every_rank) {
      // This node may be cut off by a partition. Wait: the partition heals, or else the job stops.
      attempts_[rank].next_at = now + timeouts::drain_tick;
      continue;
    }
    const auto to = chosen[index] ? chosen[index] : fallback_destination(rank, cluster_view.nodes);
    to ? start_move(rank, *to, nodes, node) : lack_room(rank, slots[index].has_value(), node, now);
  }
}

// After a failure with a twin, nobody knows whether the twin or the destination has caused it. So
// the ranks return there only to follow others of this order, or if no other node can take them
// all.
void DrainTask::avoid_suspected(std::vector<move::RankToPlace>& ranks,
                                std::span<const NodeView> nodes) const {
  const bool has_arrival =
      std::ranges::count(outcomes_, Ending::committed, &move::Outcome::ending) > 0;
  if (common_destination_ && (has_arrival || !moving_.empty())) return;
  std::vector<move::RankToPlace> elsewhere = ranks;
  for (move::RankToPlace& each : elsewhere) {
    const std::set<NodeId>& suspected = attempts_.at(each.rank).suspected;
    each.excluded.insert(suspected.begin(), suspected.end());
  }
  if (move::place_together(elsewhere, self_, nodes, options_.only, {})) ranks = elsewhere;
}

// Ranks may read each other's files on the node's own disk without ferry knowing it. So all go to
// one node if any has such files, or failing that, those that are known to share some. Takes the
// started ones out of `ranks`, and their room out of `nodes`.
void DrainTask::start_together(std::vector<move::RankToPlace>& ranks, std::vector<NodeView>& nodes,
                               const NodeState& node) {
  if (node.with_local_files.empty() && sharers_.empty() && !common_destination_) return;
  std::vector<move::RankToPlace> group = ranks;
  const auto place = [&] {
    return move::place_together(group, self_, nodes, options_.only, common_destination_);
  };
  std::optional<NodeId> to = place();
  if (!to) {
    std::erase_if(group, [&](const auto& each) { return !sharers_.contains(each.rank); });
    to = place();
  }
  if (!to || group.empty()) return;
  common_destination_ = to;
  for (const move::RankToPlace& each : group) {
    start_move(each.rank, *to, nodes, node);
    nodes[*to].report.free_slots -= 1;
    nodes[*to].report.free_memory_bytes -= each.memory_bytes;
    std::erase_if(ranks, [&](const auto& other) { return other.rank == each.rank; });
  }
}

// The destination to try when placement finds none. A node that the user named is asked even if the
// cluster view shows no room there, so that the node gives its own reason. If the user named none,
// a node is used that is still booked for this rank because it missed the end of an earlier
// attempt. A new booking replaces that old booking.
std::optional<NodeId> DrainTask::fallback_destination(Rank rank,
                                                      std::span<const NodeView> nodes) const {
  const std::set<NodeId>& excluded = attempts_.at(rank).excluded;
  for (const NodeId node : options_.only) {
    // Such a node knows nothing of the moves that a dry run assumes, and would agree.
    if (std::ranges::count(options_.assumed.moves, node, &move::PlannedMove::destination) > 0)
      continue;
    if (!excluded.contains(node)) return node;
  }
  if (!options_.only.empty()) return std::nullopt;
  for (const NodeView& view : nodes) {
    const NodeId node = view.report.node;
    const bool booked = std::ranges::any_of(view.report.moves, [&](const MoveReport& move) {
      return move.rank == rank && move.destination == node;
    });
    if (booked && view.in_touch && !excluded.contains(node)) return node;
  }
  return std::nullopt;
}

void DrainTask::start_move(Rank rank, NodeId destination, std::span<const NodeView> nodes,
                           const NodeState& node) {
  FERRY_CHECK(std::ranges::count(moving_, rank) == 0);
  std::vector<NodeId> witnesses = move::choose_witnesses(rank, self_, destination, nodes);
  // A node that has just failed as a destination may be dead, though the cluster view still lists
  // it.
  std::ranges::partition(witnesses,
                         [&](NodeId each) { return !attempts_[rank].excluded.contains(each); });
  // Only an MPI process is sure not to execute another program during its pre-copy.
  const bool precopies = options_.method != move::Method::stop_and_copy &&
                         has_mpi_process(node.running.at(rank).stage);
  std::vector<Bytes> assumed_arrivals;
  for (const move::PlannedMove& planned : options_.assumed.moves) {
    if (planned.destination == destination) assumed_arrivals.push_back(planned.local_use);
  }
  moving_.push_back(rank);
  log(LogLevel::info, "rank {}: placed on {}", rank, spec_.nodes[destination].name);
  actions_.emplace_back(StartMove{{{},
                                   rank,
                                   {self_, node.running.at(rank).epoch},
                                   destination,
                                   std::move(witnesses),
                                   options_.dry_run,
                                   {},
                                   precopies,
                                   std::move(assumed_arrivals),
                                   !options_.dry_run && precopies},
                                  options_.accepted,
                                  fence::node_list_of(nodes),
                                  remaining(node)});
}

void DrainTask::lack_room(Rank rank, bool has_slot, const NodeState& node, Instant now) {
  Attempts& attempts = attempts_[rank];
  attempts.next_at = now + timeouts::drain_tick;
  if (attempts.views_without_room == 0) log(LogLevel::info, "rank {}: waiting for room", rank);
  if (++attempts.views_without_room < views_without_room_max) return;
  if (attempts.count > 0) {
    attempts.closed_at = now;
    return log(LogLevel::warning, "rank {}: giving up, as no other destination has room", rank);
  }
  // A destination that equals the source means that there was none.
  move::Outcome refusal{rank, self_, self_, node.running.at(rank).epoch};
  refusal.reason =
      has_slot ? fmt::format("too little memory: no node with a free slot has the {} MiB it needs",
                             node.memory_bytes(rank) / mebibyte)
               : "no room: no other node has a free slot; undrain one, or start with more --spares";
  end_attempt(std::move(refusal), now);
}

void DrainTask::on_move_ended(move::Outcome outcome, bool found_child, Instant heard_at,
                              Instant now) {
  const std::size_t ended = std::erase(moving_, outcome.rank);
  FERRY_CHECK(ended == 1);
  std::erase(planned_, outcome.rank);
  attempts_[outcome.rank].forks = found_child;
  // If this node hears from no node at all, the failure says nothing about the destination.
  const bool cut_off = now - heard_at > timeouts::source_isolated;
  if (cut_off && outcome.retry_policy == RetryPolicy::try_elsewhere)
    outcome.retry_policy = RetryPolicy::try_later;
  if (outcome.retry_policy == RetryPolicy::look_again) {
    const bool is_first = attempts_[outcome.rank].doubted.insert(outcome.destination).second;
    if (!is_first) outcome.retry_policy = RetryPolicy::try_elsewhere;
  }
  end_attempt(std::move(outcome), now);
}

void DrainTask::end_attempt(move::Outcome outcome, Instant now) {
  const bool again = plan_retry(outcome, now);
  Attempts& attempts = attempts_[outcome.rank];
  if (!again) attempts.closed_at = now;
  if (!outcome.reason.empty()) {
    const double delay = to_seconds(std::max(attempts.next_at, now) - now);
    log(LogLevel::warning, "rank {}: {} in its {} phase: {}; {}", outcome.rank,
        name_of(outcome.ending), name_of(outcome.last_phase), outcome.reason,
        again ? fmt::format("retrying in {:g} s", delay) : "giving up");
  }
  uncharged_messages_ += outcome.control_messages;
  attempts.postponed.reset();
  if (again && postpones(outcome.retry_policy) && outcome.ending == Ending::refused) {
    attempts.postponed = std::move(outcome);
  } else {
    publish(std::move(outcome));
  }
}

bool DrainTask::plan_retry(const move::Outcome& outcome, Instant now) {
  Attempts& attempts = attempts_[outcome.rank];
  const bool waits = outcome.retry_policy == RetryPolicy::wait && due_ != never;
  attempts.count += waits ? 0 : 1;
  attempts.aborts += outcome.ending == Ending::aborted ? 1 : 0;
  attempts.last_reason = outcome.reason;
  if (outcome.method == move::Method::replay) {
    attempts.twin_did_harm = true;
    if (postpones(outcome.retry_policy)) attempts.suspected.insert(outcome.destination);
  }
  if (excludes_destination(outcome.retry_policy)) attempts.excluded.insert(outcome.destination);
  // What passes may be the move of another rank, which can outlast all backoffs.
  const bool has_waited =
      outcome.retry_policy == RetryPolicy::wait && attempts.backoffs == backoffs_max;
  attempts.awaits_turn =
      (outcome.retry_policy == RetryPolicy::wait_for_turn || has_waited) && !moving_.empty();
  if (outcome.retry_policy == RetryPolicy::look_again) {
    attempts.next_at = now + timeouts::drain_backoff_min;
  } else if (waits || attempts.awaits_turn) {
    attempts.next_at = now + timeouts::transient_retry_interval;
  } else if (postpones(outcome.retry_policy)) {
    if (attempts.backoffs == backoffs_max) return false;
    attempts.next_at = now + timeouts::drain_backoff_min * (1 << attempts.backoffs++);
  }
  const bool nowhere_else = !options_.only.empty() && !fallback_destination(outcome.rank, {});
  return !ends_attempts(outcome.retry_policy) && !nowhere_else && !cancelled() &&
         attempts.count < attempts_max && attempts.aborts < aborts_max;
}

void DrainTask::publish(move::Outcome outcome) {
  outcome.cause = options_.cause;
  outcome.pinned = options_.pins;
  outcome.control_messages = std::exchange(uncharged_messages_, 0);
  if (!options_.dry_run) actions_.emplace_back(RecordOutcome{outcome});
  outcomes_.push_back(std::move(outcome));
}

}  // namespace ferry::protocol::drain
