// Decides whether a DrainTask is over, and builds the answer for the commands that wait for it.
#include <algorithm>

#include "base/check.h"
#include "base/hostlist.h"
#include "protocol/drain/task.h"

namespace ferry::protocol::drain {

using move::Ending;

namespace {

// A short timeout can end the first attempt before that has found what the status already shows.
void add_known_obstacle(move::Outcome& outcome, const NodeState& node) {
  const auto rank = node.running.find(outcome.rank);
  if (rank == node.running.end() || rank->second.obstacle.empty()) return;
  outcome.reason += ", and " + rank->second.obstacle;
  outcome.retry_policy = move::RetryPolicy::wait;
}

}  // namespace

void DrainTask::complete_if_due(const NodeState& node, Instant now) {
  if (cancelled()) return complete(node);
  obstacle_ = find_obstacle(node, now);
  if (obstacle_.empty() && begins_recall(node)) obstacle_ = find_obstacle(node, now);
  if (!obstacle_.empty()) return;
  const bool tries_handover =
      options_.dry_run && !ranks_ && node.has_exited_ranks && find_failure(node).empty();
  if (!tries_handover && (!is_drain() || !find_failure(node).empty())) return complete(node);
  actions_.emplace_back(AdvanceHandover{options_.accepted, options_.declared});
}

void DrainTask::on_handover(std::string waiting_for, const NodeState& node) {
  obstacle_ = std::move(waiting_for);
  if (obstacle_.empty()) complete(node);
}

void DrainTask::on_handover_failed(std::string failure, const NodeState& node) {
  handover_failure_ = std::move(failure);
  complete(node);
}

// What the task still waits for, apart from the handover. It has no move under way.
std::string DrainTask::find_obstacle(const NodeState& node, Instant now) const {
  if (request_) return "the root of the job to answer";
  if (parting_ && parting_->is_on_way_back()) return "the ranks that have left to come back";
  for (const Rank rank : remaining(node)) {
    if (is_parted_by_other_order(rank, node))
      return fmt::format("the other ranks of the group of rank {}", rank);
    if (node.leaving.contains(rank)) return fmt::format("another move of rank {}", rank);
    if (attempts_.contains(rank) && attempts_.at(rank).postponed)
      return fmt::format("rank {}: {}", rank, attempts_.at(rank).last_reason);
    const bool starting = awaits_mpi_init(node.running.at(rank), now);
    if (!starting && !node.sees_every_rank) return "nodes that are out of touch";
    if (!starting && awaits_machine_) return move::borrowed_machine;
    return fmt::format("{} rank {}", starting ? "MPI_Init in" : "room for", rank);
  }
  if (is_gated()) return "the gate of the group to open";
  if (!is_drain()) return "";
  for (const Rank rank : wanted(node)) {
    if (may_be_exiting(rank, node, now)) return fmt::format("rank {} to exit", rank);
  }
  return "";
}

std::string DrainTask::find_failure(const NodeState& node) const {
  for (const move::Outcome& outcome : outcomes_) {
    if (outcome.ending != Ending::committed || outcome.arrived()) continue;
    return fmt::format("rank {}: {}", outcome.rank, outcome.reason);
  }
  std::vector<Rank> stuck = remaining(node);
  for (const auto& [rank, attempts] : attempts_) {
    if (!attempts.last_reason.empty() && node.running.contains(rank)) stuck.push_back(rank);
  }
  if (stuck.empty()) return handover_failure_;
  const bool one = std::ranges::count(stuck, stuck.front()) == std::ssize(stuck);
  return fmt::format("{} {} still {} on {}", one ? "rank" : "ranks", compress_ranges(stuck),
                     one ? "runs" : "run", spec_.nodes[self_].name);
}

void DrainTask::complete(const NodeState& node) {
  FERRY_CHECK(!done_ && moving_.empty());
  done_ = true;
  for (const auto& [rank, attempts] : attempts_) {
    if (attempts.postponed && node.running.contains(rank)) publish(*attempts.postponed);
  }
  move::Completion completion{find_failure(node), outcomes_};
  for (move::Outcome& outcome : completion.outcomes) {
    if (cancelled() && outcome.reason == cancel_reason_) add_known_obstacle(outcome, node);
  }
  if (cancelled() && (is_drain() || !completion.failure.empty())) {
    completion.failure =
        fmt::format("{}{}{}", cancel_reason_, obstacle_.empty() ? "" : ", waiting for " + obstacle_,
                    completion.failure.empty() ? "" : "; " + completion.failure);
  }
  for (const Rank rank : ranks_.value_or(std::vector<Rank>())) {
    const bool left = std::ranges::any_of(outcomes_, [&](const move::Outcome& outcome) {
      return outcome.rank == rank && outcome.ending == Ending::committed;
    });
    if (!left && !node.running.contains(rank)) completion.elsewhere.push_back(rank);
  }
  for (const move::Outcome& outcome : outcomes_) {
    if (!completion.failure.empty()) break;  // the real drain would move nothing
    if (outcome.ending != Ending::planned || !node.running.contains(outcome.rank)) continue;
    completion.planned.push_back({outcome.destination, node.memory_bytes(outcome.rank)});
  }
  std::string summary = summarize(completion.failure, node);
  summary.empty() ? log(LogLevel::info, "done") : log(LogLevel::warning, "failed: {}", summary);
  actions_.emplace_back(Complete{std::move(completion), std::move(summary)});
}

std::string DrainTask::summarize(const std::string& failure, const NodeState& node) const {
  if (failure.empty() || cancelled()) return failure;
  for (const auto& [rank, attempts] : attempts_) {
    const bool is_cause = attempts.last_policy != move::RetryPolicy::with_others;
    if (is_cause && !attempts.last_reason.empty() && node.running.contains(rank))
      return fmt::format("{}; rank {} did not move: {}", failure, rank, attempts.last_reason);
  }
  return failure;
}

}  // namespace ferry::protocol::drain
