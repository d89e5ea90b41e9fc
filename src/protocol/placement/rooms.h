// What each open node could take, once the ranks that are on their way have arrived.
#pragma once

#include <span>

#include "protocol/job_spec.h"
#include "protocol/placement/request.h"

namespace ferry::protocol::placement {

struct Room {
  NodeId node = 0;
  std::uint32_t slots = 0;
  std::uint64_t memory_bytes = 0;
  std::size_t load = 0;       // the ranks that run there or are on their way
  std::size_t copies = 0;     // those on their way from other sources, which share the node's link
  std::size_t followed = 0;   // the ranks that the order has sent there
  bool shares_disks = false;  // with the source
  bool has_other_software = false;

  void take(std::uint64_t rank_bytes);
};

// The node on which each rank was last seen to run. Nothing for one that has exited or is unknown.
using Whereabouts = std::vector<std::optional<NodeId>>;
Whereabouts find_whereabouts(const JobSpec& spec, std::span<const NodeView> nodes);

// `promised` are moves that may be in no report yet. Earlier moves of the request's ranks are over,
// so their room counts as free.
std::vector<Room> find_rooms(const Request& request, std::span<const NodeView> nodes,
                             const Whereabouts& whereabouts, std::span<const MoveReport> promised);

// Whether `ranks`, which began on one node, would leave others of that node behind on the source's
// disks. Parting from those that run on other disks has been accepted before.
bool is_scattered(const JobSpec& spec, std::span<const Rank> ranks, NodeId source,
                  std::span<const NodeView> nodes, const Whereabouts& whereabouts);

inline bool is_open(const NodeView& node) {
  return node.in_touch && node.report.cordon == Cordon::open;
}

}  // namespace ferry::protocol::placement
