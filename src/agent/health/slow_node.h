// Samples this node's metrics, and carries out what its health::StragglerDetector decides.
#pragma once

#include "agent/driver.h"
#include "agent/health/counters.h"
#include "agent/health/link_prober.h"
#include "agent/moves/moves.h"
#include "protocol/health/straggler_detector.h"

namespace ferry::agent {

class SlowNodeWatch final : Driver<protocol::health::StragglerDetector> {
 public:
  SlowNodeWatch(Context& context, Ranks& ranks, Tree& tree, Moves& moves, PathFinder& paths);

  void on_rank_message(Rank rank, const protocol::FromRank& message);
  void on_probe_stream(std::unique_ptr<Stream> stream);
  void describe(protocol::NodeReport& report) const { report.suspicion = detector_.suspicion(); }

 private:
  using StragglerDetector = protocol::health::StragglerDetector;

  std::vector<WatchedRank> find_watched_ranks();
  void schedule_sample();
  void take_metrics();
  void enter(Counters counters, double probe_rate, double memory_rate);
  void finish_benchmark(protocol::health::BenchmarkResult result, std::optional<NodeId> link_peer);
  void perform(Action& action) override;
  void act(const StragglerDetector::Send& send);
  void act(StragglerDetector::Suspect);
  void act(StragglerDetector::RequestClusterView);
  void act(const StragglerDetector::RunBenchmark& request);
  void act(const StragglerDetector::Drain& drain);
  void act(const StragglerDetector::RunLinkProbe& request);
  void act(const StragglerDetector::Stay& stay);

  Context& context_;
  Ranks& ranks_;
  Tree& tree_;
  Moves& moves_;
  StragglerDetector& detector_ = machine_;
  std::map<Rank, std::uint64_t> waiting_clocks_;
  std::vector<int> pids_;
  std::optional<Counters> counters_;
  bool has_tried_to_drain_ = false;  // this class has cordoned the node, and may try again
  LinkProber link_prober_;
  net::Timer next_sample_;
  net::Worker worker_;
};

}  // namespace ferry::agent
