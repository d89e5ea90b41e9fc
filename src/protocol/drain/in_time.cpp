// How a DrainTask gets its ranks away in time: it follows its SpareTrial and its Deadline.
#include <algorithm>

#include "base/hostlist.h"
#include "base/overloaded.h"
#include "base/timeouts/moves.h"
#include "protocol/drain/task.h"

namespace ferry::protocol::drain {
namespace {

// Streams that are fast enough have carried their trial within this share of the time that is left.
constexpr double share_for_second_opinion = 0.2;
constexpr std::uint64_t bytes_per_trial_byte = 20;

std::string describe_lateness(double seconds, double seconds_left) {
  return fmt::format("its copy takes about {:.1f} s, and {:.1f} s are left", seconds, seconds_left);
}

}  // namespace

// The size from a move's inspection includes the rank's other processes, so it replaces the guess.
std::uint64_t DrainTask::bytes_of(Rank rank, const NodeState& node) const {
  const auto move = node.leaving.find(rank);
  if (move != node.leaving.end() && move->second.memory_bytes > 0) return move->second.memory_bytes;
  return node.running.contains(rank) ? node.memory_bytes(rank) : 0;
}

std::map<NodeId, SpareTrial::Load> DrainTask::find_loads(const NodeState& node) const {
  std::map<NodeId, SpareTrial::Load> loads;
  std::set<NodeId> answered;
  for (const Rank rank : moving_) {
    const NodeState::Move& move = node.leaving.at(rank);
    if (!move.preparing && !move.awaits_freeze()) continue;
    loads[move.destination].bytes += bytes_of(rank, node);
    loads[move.destination].is_silent |= move.memory_bytes > 0 && !move.awaits_inspections;
    if (move.has_destination_answered) answered.insert(move.destination);
  }
  for (auto& [destination, load] : loads) {
    load.bytes += node.local_files.bytes / loads.size();
    load.is_silent &= !answered.contains(destination);
  }
  return loads;
}

Cargo DrainTask::cargo_of(const NodeState& node) const {
  Cargo cargo = node.local_files;
  for (const Rank rank : remaining(node)) {
    cargo.bytes += bytes_of(rank, node);
    cargo.add_rank(node.contents(rank), node.cpus);
  }
  return cargo;
}

std::optional<Duration> DrainTask::copy_time(const NodeState& node) const {
  const std::optional<double> rate = spare_trial_.rate_for(find_loads(node));
  if (!rate) return std::nullopt;
  const auto cap = static_cast<double>(options_.bytes_per_second);
  return cargo_of(node).copy_time(cap > 0 ? std::min(cap, *rate) : *rate);
}

Duration DrainTask::longest_preparation(const NodeState& node) const {
  Duration longest{};
  for (const Rank rank : moving_) longest = std::max(longest, node.leaving.at(rank).preparation);
  return longest;
}

// Over a path that could not be measured, no gentle method is surely done in time.
Instant DrainTask::latest_freeze(const NodeState& node) const {
  if (!power_off_.is_set()) return never;
  const std::optional<Duration> copy = copy_time(node);
  return copy ? power_off_.latest_freeze(*copy, longest_preparation(node)) : began_;
}

// Returns whether the moves may go on.
bool DrainTask::try_spares(const NodeState& node, Instant now) {
  if (options_.dry_run) return true;
  const auto cap = static_cast<double>(options_.bytes_per_second);
  const auto copy = power_off_.is_set() ? copy_time(node) : std::nullopt;
  const double limit = node.link_limit;
  const auto loads = find_loads(node);
  const bool uses_link = std::ranges::any_of(
      loads, [&](const auto& each) { return !spec_.share_a_host(self_, each.first); });
  const bool has_time = !copy || !power_off_.leaves_no_time_to_search(*copy, now);
  const bool is_hurried = copy && latest_freeze(node) < now + timeouts::notices_within;
  const bool has_patience = now + timeouts::spare_trial_round <= power_off_.end_of_patience();
  spare_trial_.advance({.loads = loads,
                        .candidates = alternatives_,
                        .link_limit = cap > 0 && limit > 0 ? std::min(cap, limit) : cap + limit,
                        .has_deadline = power_off_.is_set(),
                        .may_compare = uses_link && has_time,
                        .wants_second_probe = is_hurried && has_patience && has_time},
                       now);
  bool has_left = false;
  for (const SpareTrial::Action& action : spare_trial_.take_actions()) {
    has_left |= std::holds_alternative<LeaveNode>(action);
    std::visit(Overloaded{[&](ProbePath probe) { actions_.emplace_back(probe); },
                          [&](AvoidNode bad) { avoided_.insert(bad.node); },
                          [&](const LeaveNode& bad) { leave(bad, node); }},
               action);
  }
  return !has_left && !spare_trial_.is_under_way();
}

void DrainTask::leave(const LeaveNode& bad, const NodeState& node) {
  for (const Rank rank : moving_) {
    const NodeState::Move& move = node.leaving.at(rank);
    if (move.destination == bad.node && !move.flushed)
      actions_.emplace_back(AbortMove{rank, bad.reason, move::RetryPolicy::try_later});
  }
}

// What a pre-copy has sent counts as gone, since a deadline may come nearer in the middle of one.
double DrainTask::share_to_send(const NodeState& node) const {
  double sent = 0;
  for (const auto& [rank, move] : node.leaving) {
    if (move.precopy) sent += static_cast<double>(move.precopy->sent_bytes);
  }
  return 1 - sent / (1 + static_cast<double>(cargo_of(node).bytes));
}

// An inspection may take seconds on a busy node, and hang on a file server. So a move is no way out
// until it has been prepared.
bool DrainTask::finds_no_way(const NodeState& node) const {
  if (awaits_machine_ && !crowds_) return false;
  return std::ranges::all_of(node.leaving, [](const auto& each) {
    const NodeState::Move& move = each.second;
    return move.is_failing ||
           (move.preparing && !move.precopying && !move.awaits_method && !move.sends_cargo_ahead);
  });
}

void DrainTask::warn_if_late(const NodeState& node, Instant now) {
  if (is_late_ || !is_drain() || !is_before_deadline(now)) return;
  const std::optional<Duration> all = copy_time(node);
  if (!all || std::ranges::any_of(node.leaving, [](auto& each) { return each.second.flushed; }))
    return;
  const double seconds = to_seconds(*all) * share_to_send(node);
  const double seconds_left = to_seconds(power_off_.time_left(now));
  if (seconds <= seconds_left) return;
  is_late_ = true;
  awaits_deadline_ = spec_.auto_drain_config.late_signal != 0;
  if (awaits_deadline_) signal_due_ = now + from_seconds(share_for_second_opinion * seconds_left);
  actions_.emplace_back(WarnOfLateness{describe_lateness(seconds, seconds_left)});
}

// The first estimate is from one short probe, which a few lost packets make many times too long. So
// a node is given up only if the moves' own streams are too slow as well.
void DrainTask::confirm_lateness(const NodeState& node, Instant now) {
  if (!awaits_deadline_) return;
  const double seconds_left = to_seconds(power_off_.time_left(now));
  const double seconds =
      to_seconds(cargo_of(node).copy_time(std::max(expected_link_rate(node), 1.0))) *
      share_to_send(node);
  if (find_measured_move(node) != nullptr) {
    signal_due_ = std::min(signal_due_, now);
    if (seconds <= seconds_left) {
      log(LogLevel::info, "the moves' streams can carry everything before the deadline after all");
      awaits_deadline_ = false;
      return;
    }
  } else if (!measuring_link_) {
    const auto idle =
        std::ranges::find_if(moving_, [&](Rank rank) { return node.leaving.at(rank).can_freeze; });
    if (idle != moving_.end()) {
      measuring_link_ = *idle;
      actions_.emplace_back(MeasureLink{*idle, cargo_of(node).bytes / bytes_per_trial_byte,
                                        std::max(signal_due_ - now, timeouts::link_probe)});
    }
  }
  if (now < signal_due_ || std::exchange(has_signalled_, true)) return;
  actions_.emplace_back(WarnOfLateness{describe_lateness(seconds, seconds_left),
                                       spec_.auto_drain_config.late_signal});
  turn_back_for_signal(node);
}

// The job may rewrite the files that go ahead, and the freeze would then send them again.
void DrainTask::supervise_cargo(const NodeState& node, Instant now) {
  if (spare_trial_.is_under_way() || options_.dry_run || now < latest_freeze(node)) return;
  for (const Rank rank : moving_) {
    if (!node.leaving.at(rank).sends_cargo_ahead) continue;
    actions_.emplace_back(SteerMove{rank, SteerMove::Kind::skip_precopy});
    actions_.emplace_back(SteerMove{rank, SteerMove::Kind::cut_cargo_short});
  }
}

void DrainTask::choose_methods(const NodeState& node, Instant now) {
  std::vector<Rank> ranks = moving_;
  std::erase_if(ranks, [&](Rank rank) { return !node.leaving.at(rank).awaits_method; });
  if (ranks.empty() || (first_ && tries_waves(node, now))) return;
  const Instant latest = latest_freeze(node);
  const bool has_time = now + timeouts::precopy_worthwhile < latest;
  const bool precopies = has_time && may_precopies_pay(node);
  if (precopies && awaits_link_rate(ranks.front(), node)) return;
  if (const auto copy = power_off_.is_set() ? copy_time(node) : std::nullopt) {
    log(LogLevel::info, "ranks {}: a copy of everything takes {:.1f} s, so the deadline leaves {}",
        compress_ranges(ranks), to_seconds(*copy),
        has_time ? fmt::format("{:.1f} s until the freeze", to_seconds(latest - now))
                 : "no time for a pre-copy");
  }
  using enum SteerMove::Kind;
  for (const Rank rank : ranks)
    actions_.emplace_back(SteerMove{rank, precopies ? allow_precopy : skip_precopy});
}

}  // namespace ferry::protocol::drain
