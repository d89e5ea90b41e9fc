// A FUSE program may have a cache of its own, take locks that the kernel does not list, and give up
// a call that a stop interrupts. ferry can see none of that, so a rank that uses a writable FUSE
// mount moves only if the user accepts it. Nothing here asks a file system.
#pragma once

#include <optional>
#include <vector>

#include "base/loss.h"
#include "image/files/mounts.h"

namespace ferry::image {

struct FuseUse {
  Mount mount;
  bool holds_or_writes = false;  // or else the rank only works there, or has read there
};

bool is_writable_fuse(const Mount& mount);

// The mounts that the rank of the keeper `pid` works in or has used. While it runs, only its calls
// of the C library tell of the past. Once it is stopped, its keeper knows which are `unused`.
using MountPoints = std::vector<std::string>;
std::vector<FuseUse> list_fuse_uses(int pid, const std::optional<MountPoints>& unused = {});

// A process that keeps its mount keeps that mount's caches too. It can then lose only what belongs
// to an open file.
enum class NextMount : bool { another, same };
Result<> check_fuse_uses(const std::vector<FuseUse>& uses, NextMount next,
                         const AcceptedLosses& accepted);

// The writable FUSE mount of this host that has the path, if there is one.
std::optional<Mount> fuse_mount_at(const std::string& path);

}  // namespace ferry::image
