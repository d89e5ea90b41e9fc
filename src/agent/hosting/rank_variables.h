// The environment of one rank: the job's, and the variables by which a rank finds its number.
#pragma once

#include "protocol/seating.h"

namespace ferry::agent {

// The variables that wrapper scripts expect from mpirun, Hydra and srun describe the placement at
// launch.
std::vector<std::string> environment_of(const protocol::JobSpec& spec, Rank rank,
                                        const protocol::Seat& seat);

}  // namespace ferry::agent
