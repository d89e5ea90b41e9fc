// A job that borrows has a role for each node of its launch. The machines of one role relieve each
// other, and the local files of the role's ranks belong on the one that has served longest.
#pragma once

#include "protocol/job_spec.h"

namespace ferry::protocol::borrow {

// At the launch. There is a place for a borrowed machine beside each node, so that all can leave at
// once, and one more for when the nodes that have left keep theirs.
void add_vacant_places(JobSpec& spec);

// The present machine that has served the role longest, apart from `leaving`.
std::optional<NodeId> home_of(const JobSpec& spec, const std::string& role,
                              std::optional<NodeId> leaving = {});

// Whether the place has a later machine of a role in which ranks began.
bool stands_for_first_node(const JobSpec& spec, NodeId place);

const std::string& first_machine_of(const NodeSpec& place);
NodeSpec vacated(NodeSpec place, Duration now);  // a Unix time

// Whether the place has had the change that `ordered` was made for. Its time tells it from others.
bool shows(const NodeSpec& place, const NodeSpec& ordered);

// The nodes, with each role's former machines listed at its present one.
std::vector<NodeSpec> as_homes(const JobSpec& spec);

}  // namespace ferry::protocol::borrow
