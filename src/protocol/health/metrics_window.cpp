#include "protocol/health/metrics_window.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/timeouts/health.h"

namespace ferry::protocol::health {
namespace {

constexpr std::size_t samples_in(Duration window) {
  return window / timeouts::health_sample_interval;
}

constexpr std::size_t samples_max = samples_in(timeouts::health_history);
constexpr std::size_t recent_samples = samples_in(timeouts::slowness_window);
constexpr std::size_t storage_samples = samples_in(timeouts::slow_storage_window);
constexpr std::size_t past_samples = samples_in(timeouts::baseline_window);
constexpr std::size_t past_samples_min = 2;

constexpr double loss_min = 0.15;
// A thread that mostly sleeps loses little time in the run queue.
constexpr double queued_min = 0.1;
constexpr double memory_loss_min = 0.4;
constexpr double new_cpus_min = 0.5;
constexpr double computing_min = 0.9;
constexpr double own_io_bytes_per_second_min = 5e6;
constexpr double major_faults_per_second_min = 20;

// Ranks that outnumber their CPUs wait for each other, and would do so on any node.
double loss_in_run_queue(const NodeMetrics& metrics) {
  const double loss = metrics.queued / std::max(metrics.running + metrics.queued, 1e-3);
  return metrics.busy_threads > metrics.cpus ? std::min(loss, metrics.other_processes) : loss;
}

// Ranks that do much I/O cause their own stalls. Ranks that keep running are not stalled.
double loss_to_storage(const NodeMetrics& metrics) {
  if (metrics.io_bytes_per_second > own_io_bytes_per_second_min) return 0;
  return std::min(metrics.io_pressure, 1 - metrics.busiest);
}

// The pressure is the whole node's, so it counts only while the ranks' own pages are read back.
double loss_to_paging(const NodeMetrics& metrics) {
  if (metrics.major_faults_per_second < major_faults_per_second_min) return 0;
  return std::min(metrics.memory_pressure, 1 - metrics.busiest);
}

}  // namespace

bool never_waits(const NodeMetrics& metrics) {
  return std::min(1 - metrics.waiting, metrics.busiest) >= computing_min;
}

template <class Measure>
double MetricsWindow::mean(std::size_t skipped, std::size_t samples, Measure measure) const {
  const std::size_t end = std::min(skipped + samples, entries_.size());
  double sum = 0;
  for (std::size_t age = skipped; age < end; ++age) sum += measure(entries_[age]);
  return sum / static_cast<double>(end - skipped);
}

void MetricsWindow::add(const NodeMetrics& metrics, double best_probe_rate) {
  entries_.push_front(assess(metrics, best_probe_rate));
  // A rank that was woken counts its time in the run queue as waiting, though its message has
  // arrived. Remove that time.
  entries_.front().metrics.waiting = std::clamp(1 - metrics.queued, 0.0, metrics.waiting);
  if (entries_.size() > samples_max) entries_.pop_back();
  const bool goes_on = entries_.front().is_slow || (slow_samples_ > 0 && count_slow(2) > 0);
  slow_samples_ = goes_on ? slow_samples_ + 1 : 0;
  if (entries_.size() < past_samples_min || count_slow(recent_samples) > 0) return;
  was_ever_well_ |= is_long_enough();
  const auto usual = [this](double NodeMetrics::* field) {
    return mean(0, past_samples, [=](const Entry& e) { return e.metrics.*field; });
  };
  usual_probe_rate_ = usual(&NodeMetrics::probe_rate);
  usual_memory_rate_ = usual(&NodeMetrics::memory_rate);
  usual_other_cpus_ = usual(&NodeMetrics::other_cpus);
}

// The ranks slow the probe too, in a phase that reads much memory. So a loss counts only if other
// processes have arrived with it.
double MetricsWindow::loss_to_memory(const NodeMetrics& metrics) const {
  if (usual_memory_rate_ == 0 || metrics.other_cpus < usual_other_cpus_ + new_cpus_min) return 0;
  return 1 - metrics.memory_rate / usual_memory_rate_;
}

MetricsWindow::Entry MetricsWindow::assess(const NodeMetrics& metrics,
                                           double best_probe_rate) const {
  // A node that was slow from the start has no better past, so it is compared with the job's best.
  const double expected = std::max(usual_probe_rate_, never_waits(metrics) ? best_probe_rate : 0);
  const double slower = expected > 0 ? 1 - metrics.probe_rate / expected : 0;
  const std::array losses = {loss_in_run_queue(metrics), metrics.stolen,
                             slower > clock_range ? slower : 0, loss_to_paging(metrics),
                             loss_to_storage(metrics)};
  const auto* worst = std::ranges::max_element(losses);
  const auto indicator = static_cast<Indicator>(worst - losses.begin());
  const bool matters = indicator != Indicator::run_queue || metrics.queued >= queued_min;
  const Entry entry{metrics, indicator, *worst, *worst >= loss_min && matters};
  const double memory_loss = loss_to_memory(metrics);
  if (entry.is_slow || memory_loss < memory_loss_min) return entry;
  return {metrics, Indicator::memory, memory_loss, true};
}

std::size_t MetricsWindow::count_slow(std::size_t samples) const {
  const auto count = static_cast<std::ptrdiff_t>(std::min(samples, entries_.size()));
  return std::ranges::count_if(entries_.begin(), entries_.begin() + count, &Entry::is_slow);
}

bool MetricsWindow::is_long_enough() const {
  return entries_.size() >= recent_samples;
}

NodeMetrics MetricsWindow::recent() const {
  NodeMetrics metrics = entries_.front().metrics;
  for (double NodeMetrics::* field :
       {&NodeMetrics::waiting, &NodeMetrics::probe_rate, &NodeMetrics::memory_rate,
        &NodeMetrics::network_bytes_per_second}) {
    metrics.*field = mean(0, recent_samples, [=](const Entry& e) { return e.metrics.*field; });
  }
  return metrics;
}

std::optional<Slowdown> MetricsWindow::slowdown() const {
  if (slow_samples_ < recent_samples) return std::nullopt;
  const Indicator indicator = std::ranges::find_if(entries_, &Entry::is_slow)->indicator;
  if (indicator == Indicator::storage && slow_samples_ < storage_samples) return std::nullopt;
  // Slow memory is weaker evidence than the other indicators, so it does not add to theirs.
  const auto agrees = [&](const Entry& e) {
    return e.is_slow && (e.indicator == Indicator::memory) == (indicator == Indicator::memory);
  };
  const auto agreeing = std::count_if(entries_.begin(), entries_.begin() + recent_samples, agrees);
  if (std::cmp_less(agreeing, recent_samples - 1)) return std::nullopt;
  return Slowdown{indicator, mean(0, recent_samples, [](const Entry& e) { return e.loss; }),
                  static_cast<int>(slow_samples_) * timeouts::health_sample_interval};
}

double MetricsWindow::present_slowdown() const {
  if (count_slow(2) < 2) return 0;
  return mean(0, 2, [](const Entry& e) { return (1 - e.metrics.waiting) * e.loss; });
}

MetricsReply MetricsWindow::metrics_reply(Duration trouble_for) const {
  MetricsReply reply{1 - mean(0, recent_samples, [](const Entry& e) { return e.loss; }),
                     recent().waiting,
                     {},
                     recent().probe_rate};
  // Skip one more sample, because the nodes do not take their samples at the same moment.
  const std::size_t skipped =
      samples_in(std::clamp<Duration>(trouble_for, 0s, timeouts::trouble_age_max)) + 1;
  if (skipped + past_samples_min <= entries_.size()) {
    reply.waiting_before =
        mean(skipped, past_samples, [](const Entry& e) { return e.metrics.waiting; });
  }
  return reply;
}

}  // namespace ferry::protocol::health
