// A running allocation cannot grow, so a machine enters the job in an allocation of its own. That
// runs `ferry rejoin`, and ends with its agent.
#pragma once

#include "scheduler/queue.h"

namespace ferry::cli {

// The scheduler's name for the allocation that is to fill this node's place.
std::string name_of_request(const protocol::JobSpec& spec, NodeId node);

// For that machine, or without one for any that the job does not have. A machine other than the
// node's own replaces it.
scheduler::Request request_for(const protocol::JobSpec& spec, NodeId node,
                               const std::optional<std::string>& machine, Instant ends_at);

// Submits that, unless the scheduler has a request for the node's place already. Blocks.
Result<> request_machine(const protocol::JobSpec& spec, NodeId node, const std::string& machine);

}  // namespace ferry::cli
