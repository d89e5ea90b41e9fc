// Whether another machine may take a node's place.
#pragma once

#include <span>

#include "protocol/tree/messages.h"

namespace ferry::protocol::tree {

// Why the machine called `successor` may not. The text speaks of the node as "it".
std::optional<std::string> find_objection(NodeId node, const std::string& successor,
                                          std::span<const NodeSpec> nodes,
                                          const Overview& overview);

}  // namespace ferry::protocol::tree
