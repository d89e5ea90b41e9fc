// The mounts that a process sees. A move gives it those of the destination.
#pragma once

#include <compare>
#include <set>

#include "base/loss.h"

namespace ferry::image {

struct Mount {
  std::string point;
  std::string type;
  std::string device;
  std::string root;  // the part of the file system that is mounted
  bool is_writable = true;
  auto operator<=>(const Mount&) const = default;
};
using Mounts = std::vector<Mount>;

Mounts parse_mounts(std::string_view mountinfo);
Result<Mounts> read_mounts(int pid);

// Fails if the process has mounted anything in the namespace that its keeper has made.
// `first_mounts` are the host's mounts from when the namespace was made, because the host may have
// unmounted some since.
Result<> check_no_own_mounts(int pid, const Mounts& first_mounts, const AcceptedLosses& accepted);

// These go by the type of the mount, and so ask no file server.
const Mount* mount_at(const std::string& path, const Mounts& mounts);  // may be null
std::string_view type_at(const std::string& path, const Mounts& mounts);
bool is_on_local_disk(const std::string& path, const Mounts& mounts);

bool is_fuse(const Mount& mount);

// The mounts that other machines can mount as well.
Mounts network_mounts(Mounts mounts);

// The mount points of this host below which a program can store files. Asks no file system.
struct WritableMounts {
  std::set<std::string> local;
  std::set<std::string> fuse;
  std::set<std::string> others;
};
Result<WritableMounts> writable_mounts();

// Fails if one of the source's network file systems is missing among this host's `mounts`. The
// process may have no file open there now, but may write its next restart file there later.
Result<> check_mounted(const Mounts& needed, const Mounts& mounts, const AcceptedLosses& accepted);

}  // namespace ferry::image
