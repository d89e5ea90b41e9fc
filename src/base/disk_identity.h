// Tells whether two agents see the same files under every path, as stand-in nodes do.
#pragma once

#include <cstdint>

namespace ferry {

struct DiskIdentity {
  std::uint64_t kernel = 0;           // a digest of its boot id; 0 if nothing is known
  std::uint64_t mount_namespace = 0;  // a digest of that, and of the root directory
  std::uint64_t mounts = 0;           // a digest of those that can store files
  std::uint64_t software = 0;  // a digest of the builds of the kernel and of the agent's libraries
  bool is_known() const { return kernel != 0; }
  bool operator==(const DiskIdentity&) const = default;
};

constexpr bool share_machine(const DiskIdentity& one, const DiskIdentity& other) {
  return one.kernel != 0 && one.kernel == other.kernel;
}

// Two agents in one namespace read its mounts at different times, so their digests may differ.
constexpr bool share_every_disk(const DiskIdentity& one, const DiskIdentity& other) {
  return share_machine(one, other) &&
         (one.mount_namespace == other.mount_namespace || one.mounts == other.mounts);
}

}  // namespace ferry
