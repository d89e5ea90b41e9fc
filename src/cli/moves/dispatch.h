// Gives orders to several agents at once, and waits for all of them.
#pragma once

#include <map>

#include "cli/reach.h"
#include "protocol/move/orders.h"

namespace ferry::cli {

namespace move = protocol::move;

// Stands for whichever node answers first.
constexpr NodeId any_node = launcher_node;

// An error means that the agent could not be reached. If it is of the kind unanswered, the agent
// may have got the order.
using Completions = std::map<NodeId, Result<move::Completion>>;

// Shows the progress on a terminal. Stops waiting at `limit`; the agents continue regardless.
Completions dispatch(const Contact& listed, const std::map<NodeId, move::Order>& orders,
                     Instant limit);

std::map<NodeId, move::Order> to_each(std::span<const NodeId> nodes, const move::Order& order);

// Asks what the root of the job knows of each node.
Result<move::ClusterView> fetch_cluster_view(const Contact& contact, Instant limit);

// Asks one node after another, so that each can count on the room that the earlier ones have left.
Completions dispatch_dry_run(const Contact& contact, std::span<const NodeId> nodes,
                             move::DrainOrder order, Instant limit);

}  // namespace ferry::cli
