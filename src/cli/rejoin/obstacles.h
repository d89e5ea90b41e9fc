// What keeps a command on this host from starting a node's agent.
#pragma once

#include <set>

#include "base/result.h"
#include "protocol/job_spec.h"

namespace ferry::cli {

// The nodes that the job's first allocation has now. None if no scheduler has started its agents.
Result<std::set<std::string>> allocated_nodes(const protocol::JobSpec& spec);

// Empty if nothing does.
std::string find_obstacle(const protocol::JobSpec& spec, NodeId node,
                          const std::set<std::string>& allocated);

}  // namespace ferry::cli
