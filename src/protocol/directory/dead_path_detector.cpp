#include "protocol/directory/dead_path_detector.h"

#include <fmt/core.h>

#include <utility>

#include "base/timeouts/network.h"

namespace ferry::protocol::directory {
namespace {

using history::Note;

// However short the node timeout is. One trial can fail because this agent was paused.
constexpr std::uint32_t failed_trials_to_warn = 2;
constexpr std::uint32_t failed_trials_to_stop = 3;

}  // namespace

void DeadPathDetector::on_waiting(Rank caller, const RankLocation& callee, Instant now) {
  const NodeId node = callee.location.node;
  if (node == self_) return;
  const auto [entry, is_new] = doubts_.try_emplace(node);
  Doubt& doubt = entry->second;
  const Duration gap = now - std::exchange(doubt.last_seen, now);
  if (is_new || gap > timeouts::stalled_link_life_max) {
    doubt.failed_trials = 0;
    doubt.length = {};
    doubt.next_trial_at = now + timeouts::link_path_trial_delay;
  }
  doubt.caller = caller;
  doubt.callee = callee.rank;
  if (doubt.failed_trials > 0) doubt.length += std::min(gap, timeouts::dead_path_gap_max);
  try_if_due(node, doubt, now);
}

bool DeadPathDetector::on_call_closed(NodeId node, Instant now) {
  Closures& closures = closures_.try_emplace(node, Closures{now, now}).first->second;
  if (now - std::exchange(closures.last, now) > timeouts::dead_path_gap_max) closures.first = now;
  return node != self_ && now - closures.first >= timeouts::link_path_trial_delay;
}

void DeadPathDetector::on_path_tried(NodeId node, bool is_reached, Instant now) {
  Doubt& doubt = doubts_.at(node);
  doubt.is_trying = false;
  if (is_reached) {
    if (doubt.warned) actions_.emplace_back(Note{Note::Kind::mended, spec_.nodes[node].name, true});
    doubt = {.last_seen = doubt.last_seen,
             .next_trial_at = now + timeouts::link_path_trial_interval};
    return;
  }
  ++doubt.failed_trials;
  if (now - doubt.last_seen > timeouts::dead_path_gap_max) return;
  warn_or_stop(node, doubt);
  try_if_due(node, doubt, now);  // at once, so that an agent that runs only now and then can answer
}

void DeadPathDetector::try_if_due(NodeId node, Doubt& doubt, Instant now) {
  if (doubt.is_trying || now < doubt.next_trial_at) return;
  doubt.is_trying = true;
  doubt.next_trial_at = now + timeouts::path_check_interval;
  actions_.emplace_back(TryPath{node});
}

void DeadPathDetector::warn_or_stop(NodeId node, Doubt& doubt) {
  const std::string& there = spec_.nodes[node].name;
  const Duration limit = spec_.node_timeout + timeouts::partition_redial;
  const double timeout_seconds = to_seconds(spec_.node_timeout);
  if (doubt.failed_trials >= failed_trials_to_stop && doubt.length >= limit) {
    actions_.emplace_back(JobExit{
        exit_stopped_by_ferry,
        fmt::format("nothing got through from node {} to node {} for over {:g} s, though both are "
                    "up, so rank {} cannot reach rank {}; check the network between them",
                    spec_.nodes[self_].name, there, timeout_seconds, doubt.caller, doubt.callee)});
  } else if (doubt.failed_trials >= failed_trials_to_warn &&
             doubt.length >= timeouts::partition_redial && !std::exchange(doubt.warned, true)) {
    actions_.emplace_back(
        Note{Note::Kind::stalled,
             fmt::format("{}, but nothing gets through, so rank {} cannot reach rank {}; mend the "
                         "network or drain one of the two, or the job stops after {:g} s of this",
                         there, doubt.caller, doubt.callee, timeout_seconds),
             true});
  }
}

}  // namespace ferry::protocol::directory
