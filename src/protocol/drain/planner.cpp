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

// A log has room for a burst of messages, as far as the logs together fit into a part of the memory
// that is free.
constexpr std::uint64_t log_bytes_min = 4 * mebibyte;
constexpr std::uint64_t log_bytes_for_bursts = 128 * mebibyte;
constexpr std::uint64_t free_bytes_per_log_byte = 8;
constexpr std::uint64_t memory_reserve = 256 * mebibyte;

// With twice as many ranks or more, several snapshots go at once. They share a stop and use more
// CPUs, and a twin still lags by only this part of the whole copy.
constexpr std::size_t snapshot_rounds = 16;

// The first snapshot also allocates the buffer of all. Where many follow, its cost says too little.
constexpr std::size_t ranks_per_trial_snapshot = 4;

// A rank that completes messages this often suffers if they queue behind a snapshot. Without a
// spare CPU it also pays for the kernel's work on that queue.
constexpr double completions_per_second_to_pace = 2000;
constexpr double completions_per_second_to_pace_on_full_node = 300;

// Of the link, for such ranks' snapshots, the logs and the job together; and for the first two
// alone.
constexpr double paced_share = 0.85;
constexpr double paced_share_min = 0.35;

// The seconds that a twin must gain in each second, to be worth waiting for.
constexpr double gain_min = 0.1;

// The first snapshot has costs that do not recur. This share of a plain copy is put down to them.
constexpr double share_for_first_snapshot = 0.05;

// A twin that is given up costs its rank's whole copy. So the freeze risks this share of a plain
// copy on twins that are later than their lag suggests.
constexpr double share_for_late_twins = 0.1;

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

MeasureLink measurement_for(Rank rank, std::uint64_t unsent_bytes) {
  return {rank, std::min(probe_bytes_max, unsent_bytes / dirty_bytes_per_probe_byte),
          timeouts::link_probe};
}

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
    if (is_running(input, rank) && !twin.first_lag)
      twin = {input.twins.at(rank).lag, now, twin.log_bytes};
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
  if (!input.link_bytes_per_second)
    actions_.emplace_back(measurement_for(rank->first, dirty_bytes));
}

void Planner::choose_for_link(const PlannerInput& input) {
  const double bytes_per_second = *input.link_bytes_per_second;
  node_.cpu_seconds_per_byte = input.cpu_seconds_per_byte;
  node_.link_bytes_per_second = std::max(bytes_per_second, 1.0);
  const Rank first = *std::exchange(measuring_, std::nullopt);
  const std::uint64_t free = input.free_memory_bytes();
  node_.buffer_bytes = plan_for(first, free).buffer_bytes;
  step_ = Step::starting_twins;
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
  } else if (node_.buffer_bytes == 0) {
    explain("no replay: " + find_lack_of_memory(first, free));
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
  start_snapshots(input.free_memory_bytes());
}

// A snapshot joins the first one only if both fit into memory whole.
void Planner::start_snapshots(std::uint64_t free_bytes) {
  const std::size_t count =
      std::clamp<std::size_t>(ranks_.size() / snapshot_rounds, 1, waiting_.size());
  std::uint64_t taken_bytes = 0;
  for (std::size_t started = 0; started < count; ++started) {
    const Rank rank = waiting_.front();
    move::TwinPlan plan = plan_for(rank, free_bytes - std::min(free_bytes, taken_bytes));
    if (started > 0 && plan.buffer_bytes < plan.snapshot_bytes) return;
    plan.buffer_bytes = std::min(
        plan.buffer_bytes, std::max(plan.buffer_bytes / (count - started), plan.snapshot_bytes));
    taken_bytes += plan.buffer_bytes;
    waiting_.erase(waiting_.begin());
    twins_[rank] = {.log_bytes = plan.log_bytes};
    actions_.emplace_back(StartTwin{rank, plan});
  }
}

// Once after each snapshot, since a wait for other nodes is no cost of the snapshots.
void Planner::measure_snapshots(const PlannerInput& input, Instant now) {
  if (twins_.empty()) {
    snapshots_began_ = now;
    before_snapshots_ = input.pace;
  }
  if (std::exchange(snapshots_measured_, twins_.size()) == twins_.size() ||
      input.pace.length - before_snapshots_.length < timeouts::pace_window_min)
    return;
  double bytes = 1;
  for (const auto& [rank, twin] : twins_) bytes += static_cast<double>(ranks_.at(rank).dirty_bytes);
  const double lost =
      drag_between(before_snapshots_, input.pace) * to_seconds(now - snapshots_began_);
  const double allowance = share_for_first_snapshot * estimate_loss(ranks_, {}, node_);
  node_.seconds_lost_per_snapshot_byte = std::max(0.0, lost - allowance) / bytes;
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
  const bool is_judged =
      twins_.empty() || twins_.size() >= ranks_.size() / ranks_per_trial_snapshot;
  if (!is_forced() && is_judged && !are_twins_gaining_ && !more_twins_pay())
    return "their snapshots would cost the job more than they save";
  const move::RankProfile& profile = ranks_.at(next);
  if (time_to_spare(input, now) < scaled(copy_time(profile.dirty_bytes), 2 * margin_for_copies))
    return input.due == never ? "the deadline is near" : "the timeout is near";
  return find_lack_of_memory(next, input.free_memory_bytes());
}

std::string Planner::find_lack_of_memory(Rank next, std::uint64_t free) const {
  const std::uint64_t needed = plan_for(next, free).memory_reserve;
  if (free > needed) return "";
  return fmt::format(
      "the logs and a reserve need {} MiB, and {} MiB are free with the ranks at their peaks",
      needed / mebibyte, free / mebibyte);
}

std::uint64_t Planner::paced_rate() const {
  const double link = node_.link_bytes_per_second;
  return static_cast<std::uint64_t>(
      std::max(paced_share_min * link, paced_share * link - link_load(ranks_, {})));
}

// The log holds what the twin has not yet read: at first all that arrives during the snapshot.
std::uint64_t Planner::log_bytes_for(Rank rank, std::uint64_t free_bytes) const {
  const move::RankProfile& profile = ranks_.at(rank);
  const double seconds = to_seconds(copy_time(profile.dirty_bytes)) + 1;
  const double expected =
      std::min(2 * seconds * profile.log_bytes_per_second, 1.0 * replay::log_bytes_max);
  const std::uint64_t share = (std::max(free_bytes, memory_reserve) - memory_reserve) /
                              free_bytes_per_log_byte / ranks_.size();
  return std::max(std::bit_ceil(static_cast<std::uint64_t>(expected)),
                  std::bit_floor(std::clamp(share, log_bytes_min, log_bytes_for_bursts)));
}

move::TwinPlan Planner::plan_for(Rank rank, std::uint64_t free_bytes) const {
  const move::RankProfile& profile = ranks_.at(rank);
  const std::uint64_t log_bytes = log_bytes_for(rank, free_bytes);
  std::uint64_t reserve = memory_reserve + log_bytes;
  for (const auto& [other, twin] : twins_) reserve += twin.log_bytes;
  const bool is_paced = profile.completions_per_second >
                        (node_.has_spare_cpus ? completions_per_second_to_pace
                                              : completions_per_second_to_pace_on_full_node);
  return {.log_bytes = log_bytes,
          .snapshot_bytes = profile.snapshot_bytes,
          .buffer_bytes = std::max(free_bytes, reserve) - reserve,
          .memory_reserve = reserve,
          .bytes_per_second = is_paced ? paced_rate() : 0,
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
  // A twin that is slower than its rank needs several times its lag to arrive.
  if (lag > 2 * lag_to_beat_ + timeouts::drain_tick) return become_ready("the twins fall behind");
  if (now < window_ends_) return;
  const double drag = is_forced() || node_.has_spare_cpus
                          ? node_.slowdown
                          : drag_between(before_window_, input.pace);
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
  const Duration margin =
      std::max(timeouts::twin_arrival_margin, scaled(copy_time(dirty_bytes), share_for_late_twins));
  const Duration spare = std::max(time_to_spare(input, now), Duration());
  for (const auto& [rank, twin] : twins_) {
    if (!input.twins.contains(rank)) continue;
    const Duration lag = input.twins.at(rank).lag;
    Duration wait =
        std::min(2 * lag + margin, copy_time(dirty_bytes) + timeouts::twin_arrival_margin);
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
