// What other nodes learn of a node: its report, without a row for each rank. Only a status has
// whole reports.
#pragma once

#include <ranges>

#include "protocol/report.h"

namespace ferry::protocol {

// Evenly spaced ranks of one node that are in the same state. Launchers place ranks in blocks or in
// cycles, and a group moves as one, so most nodes need a single span.
struct RankSpan {
  Rank first = 0;
  Epoch epoch = 0;
  std::uint32_t count = 1;
  std::uint32_t stride = 1;
  bool exited = false;
  bool has_store = false;

  bool contains(Rank rank) const;
  std::uint64_t last() const { return first + std::uint64_t{count - 1} * stride; }
  auto ranks() const {
    return std::views::iota(0U, count) |
           std::views::transform([*this](std::uint32_t index) { return first + index * stride; });
  }
};

// The fields mean what they do in NodeReport.
struct NodeSummary {
  NodeId node = 0;
  Incarnation incarnation = 0;
  Cordon cordon = Cordon::open;
  std::uint32_t free_slots = 0;
  std::uint64_t free_memory_bytes = 0;
  std::vector<RankSpan> ranks;
  std::vector<MoveReport> moves;
  bool is_suspect = false;
  bool quitting = false;
  bool drain_under_way = false;
  bool awaits_machine = false;
  bool is_rolled = false;
  std::uint64_t boot = 0;
  std::uint32_t allocation = 0;
  DiskIdentity disks;
  std::uint32_t largest_group = 0;
  std::uint64_t placements_taken = 0;
  DiskCopy disk_copy;

  std::size_t running() const;  // how many of its ranks have not exited
};

NodeSummary summarize(const NodeReport& report);

// The last report of a node, and whether the node is still in touch with the tree.
struct NodeView {
  NodeSummary report;
  bool in_touch = false;
};

// The same, whole.
struct NodeStatus {
  NodeReport report;
  bool in_touch = false;
};

std::vector<NodeView> summarize(const std::vector<NodeStatus>& nodes);

}  // namespace ferry::protocol
