// One node's metrics over the last minutes, and the slowdown that they show. The window starts anew
// whenever the node's ranks change.
#pragma once

#include <deque>

#include "protocol/health/messages.h"
#include "protocol/health/node_metrics.h"

namespace ferry::protocol::health {

enum class Indicator : std::uint8_t { run_queue, steal, slow_cpu, paging, storage, memory };

// Load and heat can change a healthy CPU's speed by this share.
constexpr double clock_range = 0.3;

// Whether the ranks compute nearly all the time, so that they feel the whole of a slower clock.
bool never_waits(const NodeMetrics& metrics);

struct Slowdown {
  Indicator indicator = Indicator::run_queue;
  double loss = 0;  // the share of its speed that the node loses
  Duration duration{};
};

class MetricsWindow {
 public:
  // Call this every timeouts::health_sample_interval. `best_probe_rate` is that of the job.
  void add(const NodeMetrics& metrics, double best_probe_rate = 0);

  bool is_long_enough() const;
  double last_waiting() const { return entries_.empty() ? 1 : entries_.front().metrics.waiting; }
  NodeMetrics recent() const;  // the last sample, with `waiting` and the rates averaged

  // A lasting loss of speed. diagnose() decides whether all nodes have it, and whether it costs the
  // job anything.
  std::optional<Slowdown> slowdown() const;

  // The share of its progress that the job loses here, if the last two samples agree on a loss.
  double present_slowdown() const;

  bool was_ever_well() const { return was_ever_well_; }

  MetricsReply metrics_reply(Duration trouble_for) const;

 private:
  struct Entry {
    NodeMetrics metrics;
    Indicator indicator = Indicator::run_queue;  // the one with the greatest loss
    double loss = 0;
    bool is_slow = false;
  };

  Entry assess(const NodeMetrics& metrics, double best_probe_rate) const;
  double loss_to_memory(const NodeMetrics& metrics) const;
  std::size_t count_slow(std::size_t samples) const;

  // The mean of `samples` samples, after the newest `skipped` samples.
  template <class Measure>
  double mean(std::size_t skipped, std::size_t samples, Measure measure) const;

  std::deque<Entry> entries_;     // the newest first; at most samples_max
  std::size_t slow_samples_ = 0;  // the length of the current slow run; two good samples end it
  // Means that are updated only while no recent sample is slow; 0 before.
  double usual_probe_rate_ = 0;
  double usual_memory_rate_ = 0;
  double usual_other_cpus_ = 0;
  bool was_ever_well_ = false;  // a whole window had no slow sample; never cleared
};

}  // namespace ferry::protocol::health
