// The two ways to learn which paths lead to another node. Both call `done` once, never within the
// call that starts them, and `done` may drop their handle.
#pragma once

#include "agent/context.h"
#include "net/interfaces.h"

namespace ferry::agent {

// The paths that work, in the order of the candidates. Empty if the node does not answer at its
// listed address, because nothing is then known about the networks.
using OnPaths = std::function<void(net::Paths working)>;

// Asks the node for its interfaces, and tries each candidate. One that is not among `known` works
// only if it passes try_path().
[[nodiscard]] net::Pending survey_paths(const Context& context, NodeId node, net::Interfaces own,
                                        net::Paths known, OnPaths done);

// Tries known paths with a TCP connect, which the kernel answers even if the agent is starved.
[[nodiscard]] net::Pending check_paths(const Context& context, NodeId node, net::Paths known,
                                       OnPaths done);

}  // namespace ferry::agent
