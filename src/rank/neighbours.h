// The ranks that began on this rank's node. Under its own launcher, MPI would reach them through
// shared memory, where Open MPI and MPICH buffer only short messages.
#pragma once

#include "base/bytes.h"
#include "protocol/ids.h"

namespace ferry::rank {

// Open MPI's default.
constexpr std::size_t buffered_for_neighbours_bytes_max = 4 * kibibyte;

// The first call reads the environment.
bool is_neighbour(Rank rank);

}  // namespace ferry::rank
