#include "protocol/view.h"

namespace ferry::protocol {
namespace {

bool extend(RankSpan& span, const RankReport& next) {
  if (next.epoch != span.epoch || next.exited != span.exited || next.has_store != span.has_store ||
      next.rank <= span.last())
    return false;
  if (span.count == 1) span.stride = next.rank - span.first;
  if (next.rank != span.last() + span.stride) return false;
  ++span.count;
  return true;
}

std::vector<RankSpan> spans_of(const std::vector<RankReport>& ranks) {
  std::vector<RankSpan> spans;
  for (const RankReport& each : ranks) {
    if (spans.empty() || !extend(spans.back(), each))
      spans.push_back({each.rank, each.epoch, 1, 1, each.exited, each.has_store});
  }
  return spans;
}

}  // namespace

bool RankSpan::contains(Rank rank) const {
  return rank >= first && rank <= last() && stride > 0 && (rank - first) % stride == 0;
}

std::size_t NodeSummary::running() const {
  std::size_t count = 0;
  for (const RankSpan& span : ranks) count += span.exited ? 0 : span.count;
  return count;
}

NodeSummary summarize(const NodeReport& report) {
  return {.node = report.node,
          .incarnation = report.incarnation,
          .cordon = report.cordon,
          .free_slots = report.free_slots,
          .free_memory_bytes = report.free_memory_bytes,
          .ranks = spans_of(report.ranks),
          .moves = report.moves,
          .is_suspect = !report.suspicion.empty(),
          .quitting = report.quitting,
          .drain_under_way = report.drain_under_way,
          .awaits_machine = report.awaits_machine,
          .is_rolled = report.is_rolled,
          .boot = report.boot,
          .allocation = report.allocation,
          .disks = report.disks,
          .largest_group = report.largest_group,
          .placements_taken = report.placements_taken,
          .disk_copy = report.disk_copy};
}

std::vector<NodeView> summarize(const std::vector<NodeStatus>& nodes) {
  std::vector<NodeView> views;
  views.reserve(nodes.size());
  for (const auto& [report, in_touch] : nodes) views.push_back({summarize(report), in_touch});
  return views;
}

}  // namespace ferry::protocol
