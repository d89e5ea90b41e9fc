#include "protocol/drain/planner.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/replay_control.h"
#include "base/timeouts/moves.h"
#include "base/timeouts/planner.h"
#include "protocol/report.h"

namespace ferry::protocol::drain {
namespace {

using move::Method;
using Stage = move::TwinProgress::Stage;

constexpr std::uint64_t probe_bytes_max = 64 * mebibyte;
constexpr std::uint64_t dirty_bytes_per_probe_byte = 32;

constexpr std::uint64_t log_bytes_min = 128 * mebibyte;
constexpr std::uint64_t memory_reserve_min = 256 * mebibyte;

// A rank that completes messages this often suffers if they queue behind a snapshot.
constexpr double completions_per_second_to_pace = 2000;

// Of the link, for such ranks' snapshots, the logs and the job together; and for the first two
// alone.
constexpr double paced_share = 0.85;
constexpr double paced_share_min = 0.35;

// The seconds that a twin must gain in each second, to be worth waiting for.
constexpr double gain_min = 0.1;

constexpr double margin_for_copies = 1.25;

bool is_running(const PlannerInput& input, Rank rank) {
  return input.twins.contains(rank) && input.twins.at(rank).stage == Stage::running;
}

bool has_twin_in(const PlannerInput& input, Stage stage) {
  return std::ranges::any_of(input.twins,
                             [&](const auto& twin) { return twin.second.stage == stage; });
}

Duration largest_lag(const PlannerInput& input) {
  Duration lag{};
  for (const auto& [rank, twin] : input.twins) {
    if (twin.stage == Stage::running) lag = std::max(lag, twin.lag);
  }
  return lag;
}

Duration scaled(Duration time, double factor) {
  return from_seconds(factor * to_seconds(time));
}

}  // namespace

Planner::Planner(Method method, RankProfiles ranks, std::uint32_t cpus, bool has_spare_cpus)
    : method_(method),
      ranks_(std::move(ranks)),
      node_{.cpus = std::max(cpus, 1U), .has_spare_cpus = has_spare_cpus} {
  FERRY_CHECK(!ranks_.empty());
}

bool Planner::advance(const PlannerInput& input, Instant now) {
  began_ = std::min(began_, now);
  node_.slowdown = input.pace.slowdown;
  if (step_ == Step::choosing) choose(input);
  if (step_ == Step::measuring_link && input.link_bytes_per_second) {
    choose_for_link(input);
  } else if (step_ == Step::measuring_link && !input.twins.contains(*measuring_)) {
    step_ = Step::choosing;
    choose(input);
  }
  for (auto& [rank, twin] : twins_) {
    if (is_running(input, rank) && !twin.first_lag) twin = {input.twins.at(rank).lag, now};
  }
  if (step_ == Step::starting_twins && !has_twin_in(input, Stage::starting))
    start_next_twin(input, now);
  if (step_ == Step::catching_up) await_catching_up(input, now);
  if (step_ == Step::ready && !input.must_wait &&
      input.may_stall(all_stalls, end_of_waiting(input, now)))
    end_replays(input, now);
  return step_ == Step::done;
}

void Planner::choose(const PlannerInput& input) {
  const auto rank = std::ranges::find_if(
      ranks_, [&](const auto& entry) { return input.twins.contains(entry.first); });
  std::string reason = is_forced() ? "" : rule_out_twins(ranks_, node_.slowdown);
  if (began_ + timeouts::precopy_worthwhile >= input.latest_freeze) reason = "the deadline is near";
  if (method_ == Method::stop_and_copy || method_ == Method::precopy)
    reason = fmt::format("the method is {}", name_of(method_));
  if (rank == ranks_.end()) reason = "their moves have ended";
  if (!reason.empty()) return become_ready("no replay: " + reason);
  std::uint64_t dirty_bytes = 0;
  for (const auto& [each, profile] : ranks_) dirty_bytes += profile.dirty_bytes;
  step_ = Step::measuring_link;
  measuring_ = rank->first;
  actions_.emplace_back(MeasureLink{
      rank->first, std::min(probe_bytes_max, dirty_bytes / dirty_bytes_per_probe_byte)});
}

void Planner::choose_for_link(const PlannerInput& input) {
  const double bytes_per_second = *input.link_bytes_per_second;
  node_.cpu_seconds_per_byte = input.cpu_seconds_per_byte;
  node_.link_bytes_per_second = std::max(bytes_per_second, 1.0);
  step_ = Step::starting_twins;
  measuring_.reset();
  explain(fmt::format(
      "the link carries {:.0f} MB/s for {:.2f} CPU seconds a GB, and the node has {}spare CPUs",
      bytes_per_second / 1e6, 1e9 * node_.cpu_seconds_per_byte, node_.has_spare_cpus ? "" : "no "));
  if (is_forced()) {
    for (const auto& [rank, profile] : ranks_) {
      if (profile.has_lane_for_twin) waiting_.push_back(rank);
    }
    catch_up_ = true;
    return explain("replay of every rank: --method is replay");
  }
  const TwinChoice choice = choose_twins(ranks_, node_);
  waiting_ = choice.twins;
  catch_up_ = choice.catch_up;
  const double plain = choice.seconds_lost_without_twins;
  if (!waiting_.empty()) {
    explain(fmt::format("replay of ranks {}: the job should lose {:.2f} s, and not {:.2f} s",
                        fmt::join(waiting_, ","), choice.seconds_lost, plain));
  } else {
    explain(fmt::format("no replay: the copy takes {:.2f} s, and {}", plain,
                        logs_fit(ranks_, {}, node_) ? "twins would not shorten that enough"
                                                    : "the job's messages leave no room for logs"));
  }
}

void Planner::start_next_twin(const PlannerInput& input, Instant now) {
  if (waiting_.empty() && node_.has_spare_cpus && node_.slowdown == 0)
    add_twin_if_catching_up(input, now);
  std::erase_if(waiting_, [&](Rank rank) { return !input.twins.contains(rank); });
  if (waiting_.empty()) {
    step_ = Step::catching_up;
    catch_up_ends_ = now + timeouts::twin_catch_up;
    window_ends_ = now + timeouts::twin_progress_window;
    lag_to_beat_ = largest_lag(input);
    before_window_ = input.pace;
    return;
  }
  const Rank rank = waiting_.front();
  measure_snapshots(input, now);
  if (const std::string reason = find_reason_to_stop(rank, input, now); !reason.empty())
    return become_ready(fmt::format("no twin for ranks {}: {}", fmt::join(waiting_, ","), reason));
  if (!input.may_stall(twins_.size() + 1, end_of_waiting(input, now))) return;
  waiting_.erase(waiting_.begin());
  twins_[rank] = {};
  actions_.emplace_back(StartTwin{rank, plan_for(rank)});
}

// Once after each snapshot, since a wait for other nodes is no cost of the snapshots.
void Planner::measure_snapshots(const PlannerInput& input, Instant now) {
  if (twins_.empty()) snapshots_began_ = now, before_snapshots_ = input.pace;
  if (std::exchange(snapshots_measured_, twins_.size()) == twins_.size() ||
      input.pace.length - before_snapshots_.length < timeouts::pace_window_min)
    return;
  double bytes = 1;
  for (const auto& [rank, twin] : twins_) bytes += static_cast<double>(ranks_.at(rank).dirty_bytes);
  const double lost = drag_between(before_snapshots_, input.pace, before_snapshots_) *
                      to_seconds(now - snapshots_began_);
  node_.seconds_lost_per_snapshot_byte = lost / bytes;
  explain(fmt::format("snapshots of {:.0f} MB have cost the job {:.2f} s", bytes / 1e6, lost));
}

bool Planner::more_twins_pay() const {
  std::vector<Rank> twins;
  twins.reserve(twins_.size() + waiting_.size());
  for (const auto& [rank, twin] : twins_) twins.push_back(rank);
  const double without = estimate_loss(ranks_, twins, node_);
  return std::ranges::any_of(waiting_, [&](Rank next) {
    twins.push_back(next);
    return estimate_loss(ranks_, twins, node_) < without;
  });
}

// The estimate knows only the ranks' slack. A twin also gains if its host is faster, or if its rank
// spends time on sending or on output. The remaining ranks' twins would then catch up too. Without
// spare CPUs a gain shows nothing, because it is what the job has lost to the snapshots.
void Planner::add_twin_if_catching_up(const PlannerInput& input, Instant now) {
  std::vector<Rank> with_twin;
  bool is_gaining = false;
  for (const auto& [rank, twin] : twins_) {
    if (!is_running(input, rank)) return;
    with_twin.push_back(rank);
    const Duration lag = input.twins.at(rank).lag;
    const Duration watched = now - twin.first_lag_at;
    if (watched <= *twin.first_lag || lag >= *twin.first_lag / 2) continue;
    const double gain = to_seconds(*twin.first_lag - lag) / to_seconds(watched);
    is_gaining |= gain > gain_min && scaled(timeouts::twin_catch_up, gain) > *twin.first_lag / 2;
  }
  catch_up_ |= is_gaining;
  for (const auto& [rank, profile] : ranks_) {
    if (!is_gaining || twins_.contains(rank) || !profile.replay_obstacle.empty() ||
        copy_time(profile.dirty_bytes) < timeouts::twin_worthwhile_copy)
      continue;
    with_twin.push_back(rank);
    if (!logs_fit(ranks_, with_twin, node_)) return;
    explain(fmt::format("replay of rank {} too: the other twins are catching up", rank));
    are_twins_gaining_ = true;
    return waiting_.push_back(rank);
  }
}

std::string Planner::find_reason_to_stop(Rank next, const PlannerInput& input, Instant now) const {
  if (!is_forced() && has_twin_in(input, Stage::failed) && !has_twin_in(input, Stage::running))
    return "no twin has worked so far";
  if (!is_forced() && !are_twins_gaining_ && !more_twins_pay())
    return "their snapshots would cost the job more than they save";
  const move::RankProfile& profile = ranks_.at(next);
  if (time_to_spare(input, now) < scaled(copy_time(profile.dirty_bytes), 2 * margin_for_copies))
    return input.due == never ? "the deadline is near" : "the timeout is near";
  const move::TwinPlan plan = plan_for(next);
  std::uint64_t needed = profile.snapshot_bytes + plan.log_bytes + plan.memory_reserve;
  for (const auto& [rank, twin] : twins_) needed += plan_for(rank).log_bytes;
  const std::uint64_t free = input.free_memory_bytes();
  if (free >= needed) return "";
  return fmt::format(
      "a snapshot and the logs need {} MiB, and {} MiB are free with the ranks at their peaks",
      needed / mebibyte, free / mebibyte);
}

std::uint64_t Planner::paced_rate() const {
  const double link = node_.link_bytes_per_second;
  return static_cast<std::uint64_t>(
      std::max(paced_share_min * link, paced_share * link - link_load(ranks_, {})));
}

// The log holds what the twin has not yet read: at first all that arrives during the snapshot.
move::TwinPlan Planner::plan_for(Rank rank) const {
  const move::RankProfile& profile = ranks_.at(rank);
  const double seconds = to_seconds(copy_time(profile.dirty_bytes)) + 1;
  const double expected =
      std::min(2 * seconds * profile.log_bytes_per_second, 1.0 * replay::log_bytes_max);
  return {.log_bytes = std::bit_ceil(std::max(log_bytes_min, static_cast<std::uint64_t>(expected))),
          .expected_log_bytes = static_cast<std::uint64_t>(to_seconds(timeouts::twin_catch_up) *
                                                           profile.log_bytes_per_second),
          .memory_reserve = std::max(memory_reserve_min, profile.snapshot_bytes / 4),
          .bytes_per_second =
              profile.completions_per_second > completions_per_second_to_pace ? paced_rate() : 0,
          .has_spare_cpus = node_.has_spare_cpus};
}

// The freeze lasts as long as the copy of the ranks without a twin, so a shorter lag gains nothing.
// Nor does what the twins gain only because the job is slowed.
void Planner::await_catching_up(const PlannerInput& input, Instant now) {
  const Duration lag = largest_lag(input);
  if (!catch_up_ || lag <= std::max(frozen_copy_time(input), timeouts::twin_level))
    return become_ready("");
  if (now >= catch_up_ends_ || time_to_spare(input, now) < timeouts::drain_tick)
    return become_ready("no time is left for the twins to catch up");
  if (now < window_ends_) return;
  const double drag = is_forced() || node_.has_spare_cpus
                          ? node_.slowdown
                          : drag_between(before_window_, input.pace, before_snapshots_);
  before_window_ = input.pace;
  if (lag_to_beat_ - lag < scaled(timeouts::twin_progress_window, gain_min + drag))
    return become_ready("the twins do not catch up");
  window_ends_ = now + timeouts::twin_progress_window;
  lag_to_beat_ = lag;
}

void Planner::become_ready(std::string_view why) {
  step_ = Step::ready;
  if (!why.empty()) explain(std::string(why));
}

// A twin is not worth a longer wait than the copy of all ranks would take.
void Planner::end_replays(const PlannerInput& input, Instant now) {
  step_ = Step::done;
  if (twins_.empty()) return;
  std::uint64_t dirty_bytes = 0;
  for (const auto& [rank, profile] : ranks_) dirty_bytes += profile.dirty_bytes;
  const Duration spare = std::max(time_to_spare(input, now), Duration());
  for (const auto& [rank, twin] : twins_) {
    if (!input.twins.contains(rank)) continue;
    const Duration lag = input.twins.at(rank).lag;
    Duration wait = std::min(2 * lag + timeouts::twin_arrival_margin,
                             copy_time(dirty_bytes) + timeouts::twin_arrival_margin);
    if (wait < lag) wait = {};
    if (is_forced()) wait = timeouts::forced_twin_arrival;
    const Duration next_call = std::min(timeouts::next_mpi_call, spare / 2 + timeouts::drain_tick);
    actions_.emplace_back(EndReplay{rank, {next_call, std::min(wait, lag + spare / 2)}});
  }
}

Duration Planner::copy_time(std::uint64_t bytes) const {
  return from_seconds(static_cast<double>(bytes) / node_.link_bytes_per_second);
}

Duration Planner::frozen_copy_time(const PlannerInput& input) const {
  std::uint64_t bytes = 0;
  for (const auto& [rank, profile] : ranks_) {
    if (input.twins.contains(rank) && !is_running(input, rank)) bytes += profile.dirty_bytes;
  }
  return copy_time(bytes);
}

// For other nodes. If the link was not measured, the copy may need most of the time that is left.
Instant Planner::end_of_waiting(const PlannerInput& input, Instant now) const {
  if (input.due == never) return input.latest_freeze;
  if (node_.link_bytes_per_second == 0)
    return std::min(began_ + (input.due - began_) / 10, input.latest_freeze);
  return now + time_to_spare(input, now) - timeouts::drain_tick;
}

// Every twin may turn out wrong, so there must always be time left to copy all ranks.
Duration Planner::time_to_spare(const PlannerInput& input, Instant now) const {
  const Duration before_deadline =
      input.latest_freeze == never
          ? Duration::max() / 4
          : input.latest_freeze - now - scaled(largest_lag(input), margin_for_copies);
  if (input.due == never) return before_deadline;
  std::uint64_t bytes = 0;
  for (const auto& [rank, profile] : ranks_) bytes += profile.dirty_bytes;
  const Duration worst = scaled(largest_lag(input) + copy_time(bytes), margin_for_copies);
  return std::min(before_deadline, input.due - now - worst - timeouts::precopy_margin);
}

}  // namespace ferry::protocol::drain
