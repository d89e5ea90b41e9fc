// The kernel puts a page next to the CPU that first touches it. A process's own first touch is
// right for it, but an arriving one's pages are touched by the host's threads, wherever those run.
#pragma once

#include <set>
#include <string>
#include <vector>

namespace ferry::image {

// The NUMA nodes that have these CPUs.
std::set<int> memory_nodes_of(const std::vector<int>& cpus,
                              const std::string& folder = "/sys/devices/system/cpu");

// While this lives, pages that its thread touches first come from next to `cpus`, as do those of
// the threads that it starts. It gives way to a policy that the host was started with.
class NearMemory {
 public:
  explicit NearMemory(const std::vector<int>& cpus);
  NearMemory(const NearMemory&) = delete;
  NearMemory& operator=(const NearMemory&) = delete;
  ~NearMemory();

 private:
  bool policy_set_ = false;
};

}  // namespace ferry::image
