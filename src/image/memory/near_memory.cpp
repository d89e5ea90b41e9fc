#include "image/memory/near_memory.h"

#include <linux/mempolicy.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bitset>
#include <filesystem>

#include "image/proc.h"

namespace ferry::image {

std::set<int> memory_nodes_of(const std::vector<int>& cpus, const std::string& folder) {
  constexpr std::string_view prefix = "node";
  std::set<int> nodes;
  for (const int cpu : cpus) {
    std::error_code error;
    std::filesystem::directory_iterator entry(fmt::format("{}/cpu{}", folder, cpu), error);
    for (; !error && entry != decltype(entry)(); entry.increment(error)) {
      const std::string name = entry->path().filename();
      if (name.starts_with(prefix))
        nodes.insert(static_cast<int>(leading_number(name.substr(prefix.size()))));
    }
  }
  return nodes;
}

// Which thread uses which page is not known, so a process on several nodes gets an even mix. Either
// policy takes other memory when that is full. A refusal costs only speed.
NearMemory::NearMemory(const std::vector<int>& cpus) {
  constexpr std::size_t nodes_max = 1024;  // the kernel's own limit
  std::bitset<nodes_max> mask;
  for (const int node : memory_nodes_of(cpus)) mask.set(node);
  int policy = -1;
  if (mask.none() || syscall(SYS_get_mempolicy, &policy, nullptr, 0, nullptr, 0) != 0) return;
  if (policy != MPOL_DEFAULT) return;
  policy = mask.count() == 1 ? MPOL_PREFERRED : MPOL_INTERLEAVE;
  policy_set_ = syscall(SYS_set_mempolicy, policy, &mask, nodes_max + 1) == 0;
}

NearMemory::~NearMemory() {
  if (policy_set_) syscall(SYS_set_mempolicy, MPOL_DEFAULT, nullptr, 0);
}

}  // namespace ferry::image
