// The environment of one rank: the job's, and the variables by which a rank finds its number.
#pragma once

#include "protocol/seating.h"

namespace ferry::agent {

// The rank's part of the job, with the variables that the scheduler sets on this node.
protocol::Part part_on_this_node(const protocol::JobSpec& spec, Rank rank);

// Whether the ranks of that part get the agent's TMPDIR, since they have none.
bool inherits_tmpdir(const protocol::Part& part);

std::string temporary_directory_of(const protocol::JobSpec& spec, Rank rank);  // on this node

// The variables that wrapper scripts expect from mpirun, Hydra and srun describe the placement at
// launch.
std::vector<std::string> environment_of(const protocol::JobSpec& spec, Rank rank,
                                        const protocol::Seat& seat);

}  // namespace ferry::agent
