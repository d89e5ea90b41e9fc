// A drain of a node that was drained before, and whose agent does not answer.
#pragma once

#include "cli/moves/dispatch.h"

namespace ferry::cli {

// A node that was drained may well have lost power already. Any other has not heard the order, and
// `silence` may then get advice.
bool is_drained_already(const Contact& contact, NodeId node, Instant limit, Error& silence);

// Has the job keep the order, for the next agent of each node, and returns the failures. A node's
// entry in `calls` is an error, and becomes the answer of an agent that can be reached after all.
std::map<NodeId, Error> keep_absent_nodes_closed(const Contact& contact,
                                                 std::span<const NodeId> nodes,
                                                 const move::HoldOrder& order, Instant limit,
                                                 Completions& calls);

}  // namespace ferry::cli
