// Watchmen of a made-up job, in which every step waits for the node that takes longest.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <deque>
#include <random>

#include "base/overloaded.h"
#include "base/timeouts/health.h"
#include "protocol/health/straggler_detector.h"

namespace ferry::protocol::health {

class Cluster {
 public:
  static constexpr double probe_rate = 1e5;

  struct Node {
    double work = 0;   // in a step; none on a spare
    double share = 1;  // of its core that the rank gets
    double clock = 1;  // speed
    double stolen = 0;
    double stalled = 0;  // on storage
    double io_bytes_per_second = 0;
    double major_faults_per_second = 0;  // if there are any, they cause the stalls
    double memory = 1;                   // speed, as the probe sees it
    bool is_memory_bound = false;
    double other_cpus = 0;
    LinkQuality link{0, 100us, 1e9};
    double traffic = 1e7;
    int rack = 0;  // a path between two racks is slow
    bool drained = false;
    std::size_t messages = 0;  // sent and received
    std::vector<std::string> reasons_to_stay;

    double speed() const {
      return share * clock * (1 - stolen) * (1 - stalled) * (is_memory_bound ? memory : 1);
    }
  };

  Cluster(NodeId active, NodeId spares, bool may_drain = true) : nodes(active + spares) {
    for (NodeId node = 0; node < nodes.size(); ++node) {
      std::vector<NodeId> others;
      for (NodeId step = 1; step < nodes.size(); ++step)
        others.push_back((node + step) % nodes.size());
      watchmen.emplace_back(node, nodes.size(), may_drain, others);
      if (node < active) host(node, 1);
    }
  }

  void run_for(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) {
      double step = 0;
      for (const Node& node : nodes) step = std::max(step, node.work / node.speed());
      std::vector<std::optional<NodeMetrics>> samples;
      for (const Node& node : nodes) {
        samples.push_back(
            node.work > 0 ? std::optional(metrics_of(node, is_coupled ? (1.05 + network_time) * step
                                                                      : node.work / node.speed()))
                          : std::nullopt);
      }
      feed(samples);
    }
  }

  // One period: a sample for each node that has one.
  void feed(std::span<const std::optional<NodeMetrics>> samples) {
    now_ += timeouts::health_sample_interval;
    JobExtremes job;
    for (const StragglerDetector& detector : watchmen) job.include(detector.own_extremes());
    for (NodeId node = 0; node < samples.size(); ++node) {
      if (samples[node] && nodes[node].work > 0)
        watchmen[node].on_metrics(*samples[node], job, now_);
    }
    for (bool busy = true; std::exchange(busy, false);) {
      for (NodeId node = 0; node < nodes.size(); ++node) busy |= carry_out(node);
    }
  }

  std::vector<Node> nodes;
  bool is_coupled = true;   // if not, no rank ever waits for another
  double network_time = 0;  // in a step, as a multiple of the longest work
  std::deque<StragglerDetector> watchmen;
  std::vector<NodeId> suspected;
  std::vector<std::pair<NodeId, NodeId>> drains;

 private:
  void host(NodeId node, double work) {
    nodes[node].work = work;
    watchmen[node].on_ranks_changed(work > 0 ? 1 : 0, now_);
  }

  NodeMetrics metrics_of(const Node& node, double step) {
    const auto noise = [this] { return 0.0003 * static_cast<double>(random_() % 100); };
    const double working = node.work / node.speed() / step;
    const double on_cpu = working * (1 - node.stalled);
    return {.waiting = 1 - working + noise(),
            .running = on_cpu * node.share,
            .queued = on_cpu * (1 - node.share + noise()),
            .busy_threads = 1,
            .cpus = 1,
            .other_processes = 1 - node.share,
            .stolen = node.stolen,
            .busiest = on_cpu,
            .io_pressure = working * node.stalled,
            .io_bytes_per_second = node.io_bytes_per_second,
            .memory_pressure = node.major_faults_per_second > 0 ? working * node.stalled : 0,
            .major_faults_per_second = node.major_faults_per_second,
            .probe_rate = probe_rate * node.clock * (1 - noise()),
            .memory_rate = node.memory * (1 - noise()),
            .other_cpus = node.other_cpus,
            .network_bytes_per_second = node.traffic};
  }

  std::optional<LinkQuality> probe(NodeId from, std::optional<NodeId> to) const {
    if (!to || nodes[*to].drained) return std::nullopt;
    LinkQuality path = worse_of(nodes[from].link, nodes[*to].link);
    if (nodes[from].rack != nodes[*to].rack) path.round_trip += 5ms;
    return path;
  }

  std::vector<NodeView> cluster_view() const {
    std::vector<NodeView> views;
    views.reserve(nodes.size());
    for (const Node& node : nodes) {
      views.push_back({{.cordon = node.drained ? Cordon::drained : Cordon::open,
                        .free_slots = 8,
                        .ranks = std::vector<RankSpan>(node.work > 0 ? 1 : 0)},
                       true});
    }
    return views;
  }

  bool carry_out(NodeId id) {
    Node& node = nodes[id];
    StragglerDetector& detector = watchmen[id];
    const Overloaded act{
        [&](const StragglerDetector::Send& send) {
          ++node.messages;
          ++nodes[send.to].messages;
          watchmen[send.to].receive(id, send.message, now_);
        },
        [&](StragglerDetector::Suspect) {
          if (!detector.suspicion().empty()) suspected.push_back(id);
        },
        [&](StragglerDetector::RequestClusterView) {
          detector.on_cluster_view(cluster_view(), now_);
        },
        [&](const StragglerDetector::RunBenchmark& run) {
          detector.on_benchmark_result({true, node.share, probe_rate * node.clock, 0, node.memory,
                                        probe(id, run.benchmark.link_peer)});
        },
        [&](const StragglerDetector::RunLinkProbe& run) {
          watchmen[run.asker].receive(id, LinkProbeResult{run.to, probe(id, run.to)}, now_);
        },
        [&](const StragglerDetector::Stay& stay) { node.reasons_to_stay.push_back(stay.reason); },
        [&](const StragglerDetector::Drain& drain) {
          drains.emplace_back(id, drain.to);
          host(drain.to, node.work);
          host(id, 0);
          node.drained = true;
        }};
    const auto actions = detector.take_actions();
    for (const auto& action : actions) std::visit(act, action);
    return !actions.empty();
  }

  Instant now_ = Instant(24h);
  std::minstd_rand random_{1};
};

}  // namespace ferry::protocol::health
