// Holds a launch in an allocation that has lost nodes against the record of its earlier ones.
#pragma once

#include "cli/launch/mapping.h"

namespace ferry::cli {

// As map_ranks(). Ranks that do not fit into the places' slots may use those of larger heirs.
Result<Mapping> map_onto_places(const RunOptions& options, const Nodes& nodes,
                                const agent::CpuTopology& own_cpus);

// Fails if a rank would begin beside other files than it would have had with all nodes.
Result<> check_places(const RunOptions& options, const Nodes& nodes, const Mapping& mapping,
                      const agent::CpuTopology& own_cpus);

// Tells each heir's agent for which nodes it stands; see scheduler::former_nodes_variable.
void name_former_nodes(const Nodes& nodes, protocol::JobSpec& spec);

}  // namespace ferry::cli
