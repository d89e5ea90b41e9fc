// Chooses destinations for leaving ranks, and witnesses for their moves. The reports may be stale,
// so the choice is only advice: the destination's own booking decides.
//
// Each group goes to an empty node if there is one. Otherwise it is spread over the least crowded
// nodes if it may be parted, or else goes whole to the least crowded of those whose links are idle.
// A group may always be parted among nodes that share every disk with its source, unless it has a
// store.
#pragma once

#include "protocol/placement/rooms.h"

namespace ferry::protocol::placement {

// `nodes` is indexed by NodeId.
Placement place(const JobSpec& spec, const Request& request, std::span<const NodeView> nodes);

// For the root. `promised` are moves that may be in no report yet. `share` is the spec's
// most_ranks_at_launch(), which takes too long to count for each request.
Placement place(const JobSpec& spec, const Request& request, std::span<const NodeView> nodes,
                std::span<const MoveReport> promised, std::size_t share);

// Returns a few nodes, in the order in which to invite them. If there are too few, the launcher is
// added.
std::vector<NodeId> choose_witnesses(Rank rank, NodeId source, NodeId destination,
                                     std::span<const NodeView> nodes);

// The nodes that have a group for which the others' free slots would do only if it were parted.
std::vector<NodeId> find_nodes_that_need_parting(std::span<const NodeView> nodes);

}  // namespace ferry::protocol::placement
