// Detects that this node slows the job, and finds a spare for its ranks. Each node watches itself,
// so no node gets messages from all nodes, and a healthy node sends nothing. A slow node asks a few
// peers for their metrics. If it holds the job back, it reports that, benchmarks spares, and asks
// to be drained to a spare that is clearly faster. With --auto-drain it also checks its link.
// Events and the time go in, and actions come out.
#pragma once

#include <map>
#include <utility>

#include "protocol/health/diagnosis.h"
#include "protocol/health/job_extremes.h"
#include "protocol/health/link_check.h"
#include "protocol/view.h"

namespace ferry::protocol::health {

class StragglerDetector {
 public:
  struct Send {
    NodeId to = 0;
    Message message;
  };
  struct Suspect {};             // suspicion() has changed
  struct RequestClusterView {};  // on_cluster_view(), if the root answers
  struct RunBenchmark {          // on_benchmark_result()
    SpareBenchmark benchmark;
  };
  struct Drain {  // on_drain_failed(), if the drain fails
    NodeId to = 0;
    std::string advantage;  // of that spare, as text for the user
  };
  struct RunLinkProbe {  // its LinkProbeResult is to be sent to `asker`
    NodeId asker = 0;
    NodeId to = 0;
  };
  struct Stay {
    std::string reason;
  };
  using Action =
      std::variant<Send, Suspect, RequestClusterView, RunBenchmark, Drain, RunLinkProbe, Stay>;

  static constexpr std::size_t peers_max = 6;
  static constexpr std::size_t benchmarks_max = 4;

  // `link_peers` is as in LinkCheck.
  StragglerDetector(NodeId self, NodeId node_count, bool may_drain,
                    std::vector<NodeId> link_peers = {});

  // Call this every timeouts::health_sample_interval while the node has ranks. `job` holds the
  // own_extremes() of all nodes.
  void on_metrics(const NodeMetrics& metrics, const JobExtremes& job, Instant now);
  void on_ranks_changed(std::uint32_t count, Instant now);  // also when only one rank moves
  void on_cordon(bool is_open) { is_open_ = is_open; }
  void receive(NodeId from, const Message& message, Instant now);
  void on_cluster_view(std::span<const NodeView> nodes, Instant now);
  void on_benchmark_result(const BenchmarkResult& result);
  void on_drain_failed(Instant now) { back_off(now); }

  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }
  JobExtremes own_extremes() const;
  double present_slowdown() const { return window_.present_slowdown(); }
  const std::string& suspicion() const { return suspicion_; }  // empty if none

 private:
  void request_metrics();
  void request_probe(const std::optional<LinkCheck::Probe>& probe);
  bool has_cause() const;
  std::optional<std::string> advantage_of(const BenchmarkResult& spare) const;
  void conclude(const std::optional<std::string>& finding);
  void seek_spare(Instant now);
  void try_next_spare(Instant now);
  void stay(std::string reason, Instant now);
  void back_off(Instant now);
  void handle(NodeId from, const MetricsRequest& request, Instant now);
  void handle(NodeId from, const MetricsReply& reply, Instant now);
  void handle(NodeId from, const SpareBenchmark& benchmark, Instant now);
  void handle(NodeId from, const BenchmarkResult& result, Instant now);
  void handle(NodeId from, const LinkProbeRequest& request, Instant now);
  void handle(NodeId from, const LinkProbeResult& result, Instant now);

  const NodeId self_;
  const NodeId node_count_;
  const bool may_drain_;
  std::vector<Action> actions_;
  std::uint32_t rank_count_ = 0;  // the ranks here; a node is a spare only with 0
  bool is_open_ = true;   // false while cordoned; the node then neither drains nor is a spare
  MetricsWindow window_;  // only samples since the ranks last changed
  LinkCheck link_;        // likewise; a finding of its own takes precedence

  // The nodes that were asked, with their answers so far. At most peers_max, and empty unless the
  // window shows a slowdown.
  std::map<NodeId, std::optional<MetricsReply>> peers_;
  NodeId peer_cursor_ = 0;     // the last node tried as a peer; below node_count_
  int contrary_findings_ = 0;  // diagnoses in a row that contradict suspicion_
  std::string suspicion_;      // empty unless the node is suspected; each change issues Suspect

  Instant next_attempt_;        // no search for a spare starts earlier
  Duration pause_;              // doubles with each failure, up to timeouts::slow_drain_backoff_max
  std::string reason_to_stay_;  // of the last Stay, so that it is not repeated
  std::vector<NodeId> spares_;  // candidates, at most benchmarks_max; the last is being benchmarked
  Instant benchmark_ends_;      // when that benchmark times out; valid unless spares_ is empty
  std::size_t spare_cursor_ = 0;  // only rises, so that each search tries other spares

  NodeId reserved_for_ = 0;  // as a spare: the node for which this node is reserved
  Instant reservation_ends_ = Instant::min();  // until then, every other benchmark is declined
  // Until then, ranks that came from a slow node stay if they were never fast here.
  Instant probation_ends_;
};

}  // namespace ferry::protocol::health
