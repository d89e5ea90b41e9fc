// Which nodes keep a rank's location.
//
// A hash of a rank's first node gives an order of all nodes. Its holders are the first usable nodes
// in that order. So the load is even, and the loss of a node moves only that node's entries. Two
// agents that disagree about a node or two still have a holder in common. Ranks that began together
// mostly move together, and so their destination shakes hands with only three holders.
#pragma once

#include <functional>
#include <vector>

#include "protocol/ids.h"

namespace ferry::protocol::directory {

constexpr std::size_t holders_per_rank = 3;

std::vector<NodeId> holders_of(NodeId first_node, std::uint32_t node_count,
                               const std::function<bool(NodeId)>& usable);

}  // namespace ferry::protocol::directory
