// A thread that the program has pinned to the n-th CPU of its berth gets the n-th of the next one.
// An empty list of CPUs stands for all that the host may use.
#pragma once

#include <cstdint>
#include <vector>

namespace ferry::image {

std::vector<int> offered_cpus(const std::vector<int>& cpus);

// Places in `cpus`; none if the thread may run on all of them.
std::vector<std::uint32_t> capture_binding(int thread, const std::vector<int>& cpus);
void restore_binding(int thread, const std::vector<std::uint32_t>& places,
                     const std::vector<int>& cpus);

}  // namespace ferry::image
