// Which nodes keep a rank's location.
//
// Each rank has its own order of all nodes, by hash, and its holders are the first that are usable.
// So the load is even, a lost node shifts only its own share, and two agents that disagree about a
// node or two still have a holder in common.
#pragma once

#include <functional>
#include <vector>

#include "protocol/ids.h"

namespace ferry::protocol::directory {

constexpr std::size_t holders_per_rank = 3;

std::vector<NodeId> holders_of(Rank rank, std::uint32_t node_count,
                               const std::function<bool(NodeId)>& usable);

}  // namespace ferry::protocol::directory
