#include "protocol/health/straggler_detector.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/timeouts/health.h"

namespace ferry::protocol::health {
namespace {

constexpr int findings_to_suspect = 2;
constexpr int findings_to_clear = 5;

// A prime above any job's size. Stepping by it visits every node, and does not stay within one
// rack.
constexpr std::uint64_t stride = 1'000'003;

bool is_spare(const NodeView& node, std::uint32_t slots) {
  return node.in_touch && node.report.cordon == Cordon::open && node.report.moves.empty() &&
         node.report.free_slots >= slots && node.report.running() == 0;
}

}  // namespace

StragglerDetector::StragglerDetector(NodeId self, NodeId node_count, bool may_drain,
                                     std::vector<NodeId> link_peers)
    : self_(self),
      node_count_(node_count),
      may_drain_(may_drain),
      link_(self, may_drain ? std::move(link_peers) : std::vector<NodeId>()),
      peer_cursor_(self),
      pause_(timeouts::slow_drain_backoff_min),
      spare_cursor_(self) {}

void StragglerDetector::on_ranks_changed(std::uint32_t count, Instant now) {
  if (count > rank_count_ && now < reservation_ends_ + timeouts::slow_drain_backoff_max)
    probation_ends_ = now + timeouts::slow_ranks_probation;
  rank_count_ = count;
  window_ = {};
  link_.reset();
  peers_.clear();
  spares_.clear();
  if (count == 0 && !std::exchange(suspicion_, {}).empty()) actions_.emplace_back(Suspect{});
}

void StragglerDetector::on_metrics(const NodeMetrics& metrics, const JobExtremes& job,
                                   Instant now) {
  window_.add(metrics, job.best_probe_rate);
  if (!window_.is_long_enough()) return;
  const NodeMetrics recent = window_.recent();
  request_probe(link_.on_sample(
      {recent.waiting, job.least_waiting, job.least_waiting_now, recent.network_bytes_per_second},
      now));
  std::vector<MetricsReply> replies;
  for (const auto& [node, reply] : peers_) {
    if (reply) replies.push_back(*reply);
  }
  std::optional<std::string> finding = link_.finding();
  if (!finding) finding = diagnose(window_, replies, job.least_waiting);
  conclude(finding);
  request_metrics();
  if (!spares_.empty() && now >= benchmark_ends_) handle(spares_.back(), BenchmarkResult{}, now);
  if (finding && !suspicion_.empty() && may_drain_ && is_open_) seek_spare(now);
}

JobExtremes StragglerDetector::own_extremes() const {
  if (!window_.is_long_enough()) return {.least_waiting_now = window_.last_waiting()};
  const NodeMetrics recent = window_.recent();
  return {recent.waiting, recent.probe_rate, window_.last_waiting()};
}

bool StragglerDetector::has_cause() const {
  return link_.finding() || window_.slowdown();
}

void StragglerDetector::request_probe(const std::optional<LinkCheck::Probe>& probe) {
  if (probe) actions_.emplace_back(Send{probe->from, LinkProbeRequest{probe->to}});
}

// Peers that did not answer have no ranks or are gone, so they are replaced.
void StragglerDetector::request_metrics() {
  const std::optional<Slowdown> slowdown = window_.slowdown();
  if (!slowdown) return peers_.clear();
  std::erase_if(peers_, [](const auto& peer) { return !peer.second; });
  while (peers_.size() < std::min<std::size_t>(peers_max, node_count_ - 1)) {
    peer_cursor_ = (peer_cursor_ + stride) % node_count_;
    if (peer_cursor_ != self_) peers_.try_emplace(peer_cursor_);
  }
  for (auto& [node, reply] : peers_) {
    reply.reset();
    actions_.emplace_back(Send{node, MetricsRequest{slowdown->duration}});
  }
}

void StragglerDetector::conclude(const std::optional<std::string>& finding) {
  contrary_findings_ = finding.has_value() == suspicion_.empty() ? contrary_findings_ + 1 : 0;
  if (contrary_findings_ < (finding ? findings_to_suspect : findings_to_clear)) return;
  contrary_findings_ = 0;
  suspicion_ = finding.value_or("");
  reason_to_stay_.clear();
  actions_.emplace_back(Suspect{});
}

void StragglerDetector::seek_spare(Instant now) {
  if (now < next_attempt_ || !spares_.empty()) return;
  const bool was_ever_well = link_.finding() ? link_.was_ever_well() : window_.was_ever_well();
  if (now < probation_ends_ && !was_ever_well) {
    return stay("its ranks were slow on their last node too, so the cause may go with them", now);
  }
  next_attempt_ = now + timeouts::slow_drain_backoff_min;
  actions_.emplace_back(RequestClusterView{});
}

void StragglerDetector::on_cluster_view(std::span<const NodeView> nodes, Instant now) {
  if (suspicion_.empty() || !spares_.empty() || !has_cause()) return;
  std::vector<NodeId> all;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (node != self_ && is_spare(nodes[node], rank_count_)) all.push_back(node);
  }
  if (all.empty()) return stay("no spare is free; undrain one, or start with more --spares", now);
  while (spares_.size() < std::min(benchmarks_max, all.size())) {
    spares_.push_back(all[spare_cursor_++ % all.size()]);
  }
  try_next_spare(now);
}

void StragglerDetector::try_next_spare(Instant now) {
  if (spares_.empty()) return stay("no spare that is free would be clearly faster", now);
  SpareBenchmark benchmark = benchmark_for(window_);
  if (link_.finding()) benchmark.link_peer = link_.peer_for(spares_.back());
  benchmark_ends_ = now + timeouts::spare_benchmark +
                    (benchmark.link_peer ? timeouts::link_probe_length_max : 0s);
  actions_.emplace_back(Send{spares_.back(), benchmark});
}

void StragglerDetector::stay(std::string reason, Instant now) {
  back_off(now);
  if (std::exchange(reason_to_stay_, reason) != reason) actions_.emplace_back(Stay{reason});
}

void StragglerDetector::back_off(Instant now) {
  next_attempt_ = now + pause_;
  pause_ = std::min(2 * pause_, timeouts::slow_drain_backoff_max);
}

void StragglerDetector::receive(NodeId from, const Message& message, Instant now) {
  std::visit([&](const auto& kind) { handle(from, kind, now); }, message);
}

void StragglerDetector::handle(NodeId from, const MetricsRequest& request, Instant) {
  if (!window_.is_long_enough()) return;
  actions_.emplace_back(Send{from, window_.metrics_reply(request.slow_for)});
}

void StragglerDetector::handle(NodeId from, const MetricsReply& reply, Instant) {
  if (peers_.contains(from)) peers_[from] = reply;
}

// A spare is reserved for one asker. If two slow nodes chose the same spare, it would become the
// slowest node of all.
void StragglerDetector::handle(NodeId from, const SpareBenchmark& benchmark, Instant now) {
  if (rank_count_ > 0 || !is_open_ || now < reservation_ends_) {
    actions_.emplace_back(Send{from, BenchmarkResult{}});
    return;
  }
  reserved_for_ = from;
  reservation_ends_ = now + timeouts::spare_reservation;
  actions_.emplace_back(RunBenchmark{benchmark});
}

void StragglerDetector::on_benchmark_result(const BenchmarkResult& result) {
  actions_.emplace_back(Send{reserved_for_, result});
}

void StragglerDetector::handle(NodeId from, const BenchmarkResult& result, Instant now) {
  if (spares_.empty() || spares_.back() != from) return;
  spares_.pop_back();
  if (!is_open_ || !has_cause()) return spares_.clear();
  const std::optional<std::string> advantage = advantage_of(result);
  if (!advantage) return try_next_spare(now);
  spares_.clear();
  actions_.emplace_back(Drain{from, *advantage});
}

std::optional<std::string> StragglerDetector::advantage_of(const BenchmarkResult& spare) const {
  if (link_.finding()) {
    if (!spare.link || !link_.is_cured_by(*spare.link) || !computes_fast_enough(window_, spare))
      return std::nullopt;
    return "has a sound link";
  }
  const double gain = expected_gain(window_, spare);
  if (gain < gain_min) return std::nullopt;
  return fmt::format("is {:.1f} times as fast", gain);
}

void StragglerDetector::handle(NodeId from, const LinkProbeRequest& request, Instant) {
  actions_.emplace_back(RunLinkProbe{from, request.to});
}

void StragglerDetector::handle(NodeId from, const LinkProbeResult& result, Instant now) {
  request_probe(link_.on_result(from, result, now));
}

}  // namespace ferry::protocol::health
