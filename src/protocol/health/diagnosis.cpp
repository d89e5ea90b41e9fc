#include "protocol/health/diagnosis.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <vector>

namespace ferry::protocol::health {
namespace {

constexpr double speed_ratio_max = 0.85;
constexpr double hardly_waits = 0.1;
constexpr double rise_min = 0.05;

// Of two middle values this takes the upper, so that half of the nodes may be slow.
template <class Measure>
double median(std::span<const MetricsReply> peers, Measure measure) {
  std::vector<double> values;
  for (const MetricsReply& peer : peers) values.push_back(std::invoke(measure, peer));
  std::ranges::sort(values);
  return values[values.size() / 2];
}

double least_waiting(std::span<const MetricsReply> peers) {
  return std::ranges::min(peers, {}, &MetricsReply::waiting).waiting;
}

double rise_of(const MetricsReply& node) {
  return node.waiting - node.waiting_before.value_or(node.waiting);
}

// Each node is compared with its own past, because ranks with little work have always waited much.
bool made_others_wait(const MetricsReply& own, std::span<const MetricsReply> well) {
  const double least_rise = rise_of(std::ranges::min(well, {}, rise_of));
  const double usual_rise = median(well, rise_of);
  return own.waiting_before && least_rise > 0 && usual_rise >= rise_min &&
         rise_of(own) < usual_rise - rise_min;
}

// A node that was never well for long has no past to compare with. In a job that communicates much
// it still waits, but the others wait longer by the time that it loses.
bool sets_the_pace(const MetricsReply& own, std::span<const MetricsReply> well, bool has_past) {
  const double least = least_waiting(well);
  return own.waiting < std::max(hardly_waits, least / 2) ||
         (!has_past && least - own.waiting >= 1 - speed_ratio_max);
}

// The probes and the I/O pressure can show problems that do not slow the ranks.
bool is_surely_felt(Indicator indicator, const NodeMetrics& own) {
  if (indicator != Indicator::slow_cpu)
    return indicator == Indicator::run_queue || indicator == Indicator::steal ||
           indicator == Indicator::paging;
  return never_waits(own);
}

std::string percent(double share) {
  return fmt::format("{:.0f}%", 100 * share);
}

std::string describe(const Slowdown& slowdown) {
  const std::string loss = percent(slowdown.loss);
  switch (slowdown.indicator) {
    case Indicator::run_queue:
      return fmt::format("its ranks lose {} of their CPU time to other processes", loss);
    case Indicator::steal:
      return fmt::format("its hypervisor takes {} of its CPU time", loss);
    case Indicator::slow_cpu:
      return fmt::format("its CPU runs {} slower than it should", loss);
    case Indicator::memory:
      return fmt::format("other processes take {} of its memory bandwidth", loss);
    case Indicator::paging:
      return fmt::format("it lacks memory, and waits for pages {} of the time", loss);
    case Indicator::storage:
      break;
  }
  return fmt::format("its storage stalls it {} of the time", loss);
}

std::string describe_waiting(const MetricsReply& own, std::span<const MetricsReply> well) {
  const double now = median(well, &MetricsReply::waiting);
  const auto before = [](const MetricsReply& peer) { return peer.waiting - rise_of(peer); };
  const std::string past = own.waiting_before ? percent(median(well, before)) + " before, " : "";
  return fmt::format("ranks elsewhere wait {} of the time ({}{} here)", percent(now), past,
                     percent(own.waiting));
}

}  // namespace

std::optional<std::string> diagnose(const MetricsWindow& window,
                                    std::span<const MetricsReply> peers,
                                    double least_waiting_in_job) {
  const std::optional<Slowdown> slowdown = window.slowdown();
  if (!slowdown || peers.empty()) return std::nullopt;
  const MetricsReply own = window.metrics_reply(slowdown->duration);
  const auto is_faster = [&](double speed) { return own.speed <= speed_ratio_max * speed; };
  if (!is_faster(median(peers, &MetricsReply::speed))) return std::nullopt;
  // One very fast node makes the clocks of all others look slow.
  if (slowdown->indicator == Indicator::slow_cpu &&
      own.probe_rate > (1 - clock_range) * median(peers, &MetricsReply::probe_rate)) {
    return std::nullopt;
  }

  // A node that mostly waits delays a step only a little, however slowly it computes.
  if (1 - (1 - own.waiting) * slowdown->loss > speed_ratio_max) return std::nullopt;

  // If another node waits less than this node, the job may be waiting for that node, after a change
  // of phase. Any node of the job may be that node. The peers' values are included because they are
  // more recent.
  const double least = std::min(least_waiting_in_job, least_waiting(peers));
  if (own.waiting > least + hardly_waits) return std::nullopt;

  std::vector<MetricsReply> well;
  std::ranges::copy_if(peers, std::back_inserter(well), is_faster, &MetricsReply::speed);
  const bool is_felt = is_surely_felt(slowdown->indicator, window.recent());
  const bool has_past = own.waiting_before && window.was_ever_well();
  if (!made_others_wait(own, well) && !(is_felt && sets_the_pace(own, well, has_past)))
    return std::nullopt;
  return fmt::format("{}, and {}", describe(*slowdown), describe_waiting(own, well));
}

SpareBenchmark benchmark_for(const MetricsWindow& window) {
  const NodeMetrics metrics = window.recent();
  const std::optional<Slowdown> slowdown = window.slowdown();
  return {std::max(1U, std::min(metrics.busy_threads, metrics.cpus)),
          slowdown && slowdown->indicator == Indicator::memory};
}

double expected_gain(const MetricsWindow& window, const BenchmarkResult& spare) {
  const std::optional<Slowdown> slowdown = window.slowdown();
  if (!slowdown || !spare.available) return 0;
  const double clock = spare.probe_rate / window.recent().probe_rate;
  if (slowdown->indicator == Indicator::slow_cpu) return clock * spare.cpu_share;
  // An idle CPU runs at a higher clock than a loaded one, so the spare's clock may only lower its
  // gain.
  if (slowdown->indicator == Indicator::memory)
    return std::min(clock, 1.0) * spare.cpu_share * spare.memory_rate / window.recent().memory_rate;
  const double spare_loss = slowdown->indicator == Indicator::storage ? spare.io_pressure : 0;
  return std::min(clock, 1.0) * spare.cpu_share * (1 - spare_loss) /
         std::max(1 - slowdown->loss, 0.01);
}

bool computes_fast_enough(const MetricsWindow& window, const BenchmarkResult& spare) {
  const NodeMetrics own = window.recent();
  const double speed = std::min(spare.probe_rate / own.probe_rate, 1.0) * spare.cpu_share;
  return speed > 0 && (1 - own.waiting) * (1 / speed - 1) <= own.waiting / 3;
}

}  // namespace ferry::protocol::health
