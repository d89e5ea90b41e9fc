#include "protocol/drain/twin_choice.h"

#include <fmt/core.h>

#include <algorithm>
#include <span>

#include "base/bytes.h"
#include "base/timeouts/moves.h"

namespace ferry::protocol::drain {
namespace {

// The estimates are rough, and a twin can be wrong. So twins must promise a clear gain.
constexpr double share_of_loss_max = 0.9;
constexpr double seconds_gained_min = 0.1;
constexpr std::uint64_t dirty_bytes_min = 32 * mebibyte;

// What the job and the logs may take of the link. Snapshots need the rest.
constexpr double share_of_link_max = 0.5;

// With less, a twin gains on its rank too slowly to be worth waiting for.
constexpr double slack_min = 0.15;

constexpr double contended_share_of_cpus = 0.4;
constexpr double speedup_on_free_cpus = 1.4;  // see journal/planner.md

// On a slower node, the start and the end of twins cost more than twins can save.
constexpr double slowdown_max = 0.65;

// Typical speeds, which serve until the first snapshot has been timed. journal/planner.md has the
// measurements.
constexpr double read_bytes_per_cpu_second = 5e9;
constexpr double read_bytes_per_second_max = 35e9;
constexpr double seconds_per_snapshot = 0.01;

double sum_of(const RankProfiles& ranks, auto field) {
  double sum = 0;
  for (const auto& [rank, profile] : ranks) sum += static_cast<double>(profile.*field);
  return sum;
}

// For a snapshot or for digests, on all CPUs.
double seconds_to_read(std::uint64_t bytes, const NodeResources& node) {
  const double cpus = node.cpus * (1 - std::min(node.slowdown, slowdown_max));
  return static_cast<double>(bytes) /
         std::min(read_bytes_per_second_max, cpus * read_bytes_per_cpu_second);
}

// A twin does not wait for messages, so it gains slack / (1 - slack) seconds in each second.
double lag_after_catching_up(const move::RankProfile& profile, double lag) {
  if (profile.slack < slack_min) return lag;
  const double gain = to_seconds(timeouts::twin_catch_up) * profile.slack;
  return std::max(0.0, lag - gain / std::max(1 - profile.slack, slack_min));
}

// While the snapshot is taken and sent.
double loss_to_snapshot(const move::RankProfile& profile, double rate, const NodeResources& node) {
  const auto dirty = static_cast<double>(profile.dirty_bytes);
  if (node.seconds_lost_per_snapshot_byte) return dirty * *node.seconds_lost_per_snapshot_byte;
  const std::uint64_t held = std::min(profile.snapshot_bytes, node.buffer_bytes);
  const double stop = seconds_per_snapshot + seconds_to_read(held, node) +
                      static_cast<double>(profile.snapshot_bytes - held) / rate;
  const double taken = node.has_spare_cpus ? 0 : dirty * node.cpu_seconds_per_byte / node.cpus;
  return stop + taken + node.slowdown * std::min(dirty, static_cast<double>(held)) / rate;
}

std::vector<Rank> candidates_by_size(const RankProfiles& ranks) {
  std::vector<Rank> candidates;
  for (const auto& [rank, profile] : ranks) {
    if (profile.replay_obstacle.empty() && profile.dirty_bytes > 0) candidates.push_back(rank);
  }
  std::ranges::sort(candidates, std::greater(),
                    [&](Rank rank) { return std::pair(ranks.at(rank).dirty_bytes, rank); });
  return candidates;
}

}  // namespace

// Senders get about half of a CPU that a rank uses too. If they needed that, the link was not what
// limited them, and they are faster once the ranks are frozen.
bool lacks_cpus_for_link(const NodeResources& node) {
  const double share_of_cpus = node.link_bytes_per_second * node.cpu_seconds_per_byte / node.cpus;
  return !node.has_spare_cpus && share_of_cpus >= contended_share_of_cpus;
}

double frozen_bytes_per_second(const NodeResources& node) {
  return node.link_bytes_per_second * (lacks_cpus_for_link(node) ? speedup_on_free_cpus : 1);
}

// A twin on a healthy node needs less time than its slow rank did. To wait for it there would cost
// as much as it does in the freeze.
double estimate_loss(const RankProfiles& ranks, std::span<const Rank> twins,
                     const NodeResources& node) {
  const double snapshot_rate = node.link_bytes_per_second - link_load(ranks, twins);
  double frozen_bytes = sum_of(ranks, &move::RankProfile::dirty_bytes);
  double lag = 0;
  double overhead = 0;
  for (const Rank rank : twins) {
    const move::RankProfile& profile = ranks.at(rank);
    frozen_bytes -= static_cast<double>(profile.dirty_bytes);
    const double behind =
        static_cast<double>(std::min(profile.dirty_bytes, node.buffer_bytes)) / snapshot_rate;
    lag = std::max(lag, node.slowdown > 0 ? behind * (1 - node.slowdown)
                                          : lag_after_catching_up(profile, behind));
    overhead += loss_to_snapshot(profile, snapshot_rate, node) +
                seconds_to_read(profile.memory_bytes, node);
  }
  return overhead + std::max(lag, frozen_bytes / frozen_bytes_per_second(node));
}

std::string rule_out_twins(const RankProfiles& ranks, double slowdown) {
  if (slowdown > slowdown_max)
    return fmt::format("the job loses {:.0f}% of its progress while it runs here", 100 * slowdown);
  const double dirty = sum_of(ranks, &move::RankProfile::dirty_bytes);
  if (dirty < dirty_bytes_min) return fmt::format("only {:.0f} MB are left to send", dirty / 1e6);
  if (candidates_by_size(ranks).empty()) {
    const auto& [rank, profile] = *std::ranges::max_element(
        ranks, {}, [](const auto& entry) { return entry.second.dirty_bytes; });
    return fmt::format("a twin cannot follow rank {}: {}", rank, profile.replay_obstacle);
  }
  const double slack = ranks.begin()->second.slack;
  if (ranks.size() > 1 || slack >= slack_min) return "";
  return fmt::format("the one rank waits for {:.0f}% of its time, so a twin would not catch up",
                     100 * slack);
}

// A rank sends about as much as it receives.
double link_load(const RankProfiles& ranks, std::span<const Rank> twins) {
  double load = sum_of(ranks, &move::RankProfile::log_bytes_per_second);
  for (const Rank rank : twins) load += ranks.at(rank).log_bytes_per_second;
  return load;
}

bool logs_fit(const RankProfiles& ranks, std::span<const Rank> twins, const NodeResources& node) {
  return link_load(ranks, twins) <= share_of_link_max * node.link_bytes_per_second;
}

// The largest ranks gain most from a twin. But the job stalls for the largest rank's copy time
// anyway, unless its twin catches up, so that one is also tried without.
TwinChoice choose_twins(const RankProfiles& ranks, const NodeResources& node) {
  const double plain = estimate_loss(ranks, {}, node);
  const std::vector<Rank> candidates = candidates_by_size(ranks);
  TwinChoice best{.seconds_lost = plain, .seconds_lost_without_twins = plain};
  double bar = std::min(share_of_loss_max * plain, plain - seconds_gained_min);
  for (const std::size_t skipped : {1, 0}) {
    for (std::size_t count = 1; skipped + count <= candidates.size(); ++count) {
      const auto twins = std::span(candidates).subspan(skipped, count);
      if (!logs_fit(ranks, twins, node)) break;
      const double loss = estimate_loss(ranks, twins, node);
      if (loss >= bar) continue;
      best.twins.assign(twins.begin(), twins.end());
      best.seconds_lost = bar = loss;
    }
  }
  best.catch_up = node.slowdown == 0 && std::ranges::any_of(best.twins, [&](Rank rank) {
                    return ranks.at(rank).slack >= slack_min;
                  });
  return best;
}

}  // namespace ferry::protocol::drain
