// A FUSE mount keeps its locks to itself, unless its server takes them. The kernel lists only the
// locks that it keeps, so each one that /proc shows excludes no process on another host.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace ferry::image {

// By the device of each mount, one file on which the process or a descendant holds such a lock.
// Asks no file system.
std::map<std::uint64_t, std::string> list_fuse_locks(int pid);

// Whether this host has a mount with that device.
bool has_mounted(std::uint64_t device);

}  // namespace ferry::image
