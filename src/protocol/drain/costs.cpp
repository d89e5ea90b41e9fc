// How a DrainTask keeps its pre-copies from costing the job more than they save.
#include <algorithm>

#include "base/bytes.h"
#include "base/hostlist.h"
#include "protocol/drain/task.h"

namespace ferry::protocol::drain {

void DrainTask::on_pace(PaceSample sample, const PaceSample& at_rest) {
  pace_meter_.add(std::move(sample), at_rest);
  has_new_pace_ = true;
}

bool DrainTask::wants_pace(const NodeState& node) const {
  return options_.method == move::Method::automatic && !options_.dry_run && !cancelled() &&
         in_waves_.empty() &&
         std::ranges::any_of(moving_, [&](Rank rank) { return !node.leaving.at(rank).flushed; });
}

Pace DrainTask::pace(const NodeState& node) const {
  Pace pace = pace_meter_.pace(node.known_slowdown);
  if (options_.method != move::Method::automatic ||
      std::ranges::any_of(moving_, [&](Rank rank) { return node.leaving.at(rank).keeps_its_cpus; }))
    pace.slowdown = 0;
  return pace;
}

const NodeState::Move* DrainTask::find_measured_move(const NodeState& node) const {
  for (const Rank rank : moving_) {
    if (node.leaving.at(rank).link_bytes_per_second) return &node.leaving.at(rank);
  }
  return nullptr;
}

std::uint64_t DrainTask::moving_bytes(const NodeState& node) const {
  std::uint64_t bytes = 0;
  for (const Rank rank : moving_) bytes += bytes_of(rank, node);
  return bytes;
}

// On a full node a pre-copy pays only if the link is slow, and one stream cannot show that it is.
bool DrainTask::awaits_link_rate(Rank ready, const NodeState& node) {
  constexpr std::uint64_t bytes_min = 256 * mebibyte;
  if (find_measured_move(node) != nullptr) return false;
  if (measuring_link_) return true;
  if (!wants_pace(node) || node.has_spare_cpus() || moving_bytes(node) < bytes_min) return false;
  measuring_link_ = ready;
  actions_.emplace_back(measurement_for(ready, moving_bytes(node)));
  return true;
}

std::optional<NodeResources> DrainTask::measured_resources(const NodeState& node) const {
  const NodeState::Move* const move = find_measured_move(node);
  if (move == nullptr) return std::nullopt;
  return NodeResources{std::max(*move->link_bytes_per_second, 1.0), node.cpus,
                       node.has_spare_cpus(), move->cpu_seconds_per_byte};
}

double DrainTask::expected_link_rate(const NodeState& node) const {
  if (const auto resources = measured_resources(node)) return frozen_bytes_per_second(*resources);
  const double rate =
      spare_trial_.rate_for(find_loads(node)).value_or(node.known_link_bytes_per_second);
  const auto cap = static_cast<double>(options_.bytes_per_second);
  return cap > 0 ? std::min(cap, rate) : rate;
}

// An agent that may not raise its share gets one CPU of a full node at most.
bool DrainTask::lacks_share_for_link(const NodeState& node) const {
  std::optional<NodeResources> resources = measured_resources(node);
  if (!resources || node.can_raise_cpu_share) return false;
  resources->cpus = 1;
  return lacks_cpus_for_link(*resources);
}

// Where the CPUs limit a copy, each byte that goes ahead takes as much time from the ranks as it
// would add to the freeze. That holds for clean memory too, and for snapshots.
bool DrainTask::may_precopies_pay(const NodeState& node) {
  if (const auto resources = measured_resources(node);
      resources && wants_pace(node) &&
      (lacks_cpus_for_link(*resources) || lacks_share_for_link(node))) {
    log(LogLevel::info, "no pre-copy: the link carries {:.0f} MB/s, which takes the ranks' CPUs",
        resources->link_bytes_per_second / 1e6);
    return false;
  }
  const double slowdown = pace(node).slowdown;
  const Cargo memory{moving_bytes(node)};
  if (may_precopy_pay(memory.copy_time(expected_link_rate(node)), longest_preparation(node),
                      slowdown))
    return true;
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
    // A pre-copy that has only just begun does not know its pages yet.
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
