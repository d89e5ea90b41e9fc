// The user's other jobs, which a node's loss of power would end as well.
#pragma once

#include <map>

#include "cli/reach.h"

namespace ferry::cli {

// For each of these nodes of the job that another job needs, the reason. A job that has not
// answered by the limit needs its nodes.
std::map<NodeId, std::string> find_needs_of_other_jobs(const Contact& own,
                                                       std::span<const NodeId> nodes,
                                                       Instant limit);

}  // namespace ferry::cli
