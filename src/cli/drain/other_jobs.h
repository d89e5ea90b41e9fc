// The user's other jobs, which a node's loss of power would end as well.
#pragma once

#include <map>

#include "cli/reach.h"

namespace ferry::cli {

// Drains the empty, open spares that other jobs have on these nodes of the job, since ranks could
// go there at any time. Returns a line for the user about each. One that fails remains a need.
std::vector<std::string> drain_spares_of_other_jobs(const Contact& own,
                                                    std::span<const NodeId> nodes, bool for_roll,
                                                    Instant limit);

// Once the node is back from its turn in a roll, or has been taken out of that.
void reopen_spares_of_other_jobs(const Contact& own, NodeId node);

// For each of these nodes of the job that another job needs, the reason. A job that has not
// answered by the limit needs its nodes. A dry run takes its spares for drained.
std::map<NodeId, std::string> find_needs_of_other_jobs(const Contact& own,
                                                       std::span<const NodeId> nodes, Instant limit,
                                                       bool is_dry_run);

// The duties of the nodes, of any job, that are known to be at these nodes' addresses.
std::vector<std::string> list_duties_by_address(const Contact& own, std::span<const NodeId> nodes);

}  // namespace ferry::cli
