// What the steps of this Slurm allocation use on this node. With OverMemoryKill, Slurm holds their
// sum against the limit.
#pragma once

#include <cstdint>

namespace ferry::agent {

std::uint64_t resident_bytes_of_task(int pid);

// Leaves out the batch script. It looks at every process of the host, so it belongs on a worker.
std::uint64_t resident_bytes_of_other_steps();

}  // namespace ferry::agent
