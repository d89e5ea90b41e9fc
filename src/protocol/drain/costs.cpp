// How a DrainTask keeps its pre-copies from costing the job more than they save.
#include <algorithm>

#include "base/hostlist.h"
#include "protocol/drain/task.h"

namespace ferry::protocol::drain {

bool DrainTask::wants_pace(const NodeState& node) const {
  return options_.method == move::Method::automatic && !options_.dry_run && !cancelled() &&
         std::ranges::any_of(moving_, [&](Rank rank) { return !node.leaving.at(rank).flushed; });
}

Pace DrainTask::pace(const NodeState& node) const {
  Pace pace = pace_meter_.pace(node.known_slowdown);
  if (options_.method != move::Method::automatic ||
      std::ranges::any_of(moving_, [&](Rank rank) { return node.leaving.at(rank).keeps_its_cpus; }))
    pace.slowdown = 0;
  return pace;
}

double DrainTask::expected_link_rate(const NodeState& node) const {
  const double rate =
      spare_trial_.rate_for(find_loads(node)).value_or(node.known_link_bytes_per_second);
  const auto cap = static_cast<double>(options_.bytes_per_second);
  return cap > 0 ? std::min(cap, rate) : rate;
}

bool DrainTask::may_precopies_pay(const NodeState& node) {
  const double slowdown = pace(node).slowdown;
  Cargo memory;
  for (const Rank rank : moving_) memory.bytes += bytes_of(rank, node);
  if (may_precopy_pay(memory.copy_time(expected_link_rate(node)), longest_preparation(node), slowdown)) return true;
  log(LogLevel::info, "no pre-copy: the job loses {:.0f}% of its progress while it runs here",
      100 * slowdown);
  return false;
}

void DrainTask::end_costly_precopies(const NodeState& node) {
  if (!std::exchange(has_new_pace_, false) || running_precopies(node).empty()) return;
  std::vector<move::PrecopyState> states;
  for (const Rank rank : moving_) {
    const NodeState::Move& move = node.leaving.at(rank);
    if (!move.precopy) continue;
    const bool has_counted =
        move.precopy->unsent_bytes > 0 || move.precopy->sent_bytes > move.memory_bytes / 2;
    states.push_back(has_counted ? *move.precopy
                                 : move::PrecopyState{.unsent_bytes = move.memory_bytes});
  }
  const bool was_spent = precopy_budget_.is_spent();
  precopy_budget_.update(states, pace(node), node.has_spare_cpus(), expected_link_rate(node));
  if (!precopy_budget_.is_spent()) return;
  if (!was_spent)
    log(LogLevel::info, "ranks {}: ending pre-copy, as it costs the job more than it can save",
        compress_ranges(moving_));
  for (const Rank rank : moving_)
    actions_.emplace_back(SteerMove{rank, SteerMove::Kind::cut_precopy_short});
}

}  // namespace ferry::protocol::drain
