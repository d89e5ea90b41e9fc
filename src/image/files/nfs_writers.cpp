#include "image/files/nfs_writers.h"

#include <sys/sysmacros.h>

#include <map>

#include "base/kernel_time.h"
#include "image/files/file.h"
#include "image/files/lock_gate.h"
#include "image/files/sharers.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

struct NfsWrite {
  std::string path;
  Duration modified{};
  bool write_only = false;
  bool locked = false;  // with locks that the server knows of
};

bool contains(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

// The line of /proc/PID/mountinfo for a descriptor, if that is on NFS.
std::optional<std::string_view> nfs_mount_of(std::string_view mounts, std::string_view fdinfo) {
  const std::string start = fmt::format("{} ", value_after(fdinfo, "mnt_id"));
  for (const std::string_view mount : lines_of(mounts)) {
    const bool is_nfs = contains(mount, " - nfs ") || contains(mount, " - nfs4 ");
    if (is_nfs && mount.starts_with(start)) return mount;
  }
  return std::nullopt;
}

std::map<Inode, NfsWrite> nfs_writes_of(int pid, NfsAttributes attributes) {
  const std::string mounts = read_proc(pid, "mountinfo").value_or("");
  const int sync = attributes == NfsAttributes::cached ? AT_STATX_DONT_SYNC : 0;
  std::map<Inode, NfsWrite> writes;
  for (const auto& [path, link] : open_for_writing(pid)) {
    const std::string info = read_proc(pid, "fdinfo" + link.substr(link.rfind('/'))).value_or("");
    const std::optional<std::string_view> mount = nfs_mount_of(mounts, info);
    struct statx status{};
    if (!mount || statx(AT_FDCWD, link.c_str(), sync, STATX_INO | STATX_MTIME, &status) != 0 ||
        has_coordinated(pid, status.stx_ino, Coordination::mpi_io)) {
      continue;
    }
    NfsWrite& write = writes[{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino}];
    write.path = path;
    write.modified = to_duration(timespec{status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec});
    write.write_only |= (leading_number(value_after(info, "flags"), 8) & O_ACCMODE) == O_WRONLY;
    // With `nolock` or `local_lock`, a lock excludes only the processes of one host.
    write.locked = has_coordinated(pid, status.stx_ino, Coordination::locks) &&
                   contains(*mount, ",local_lock=none");
  }
  return writes;
}

}  // namespace

std::vector<std::string> unlocked_nfs_writes(int pid, std::span<const int> neighbours,
                                             Duration started, NfsAttributes attributes) {
  if (neighbours.empty()) return {};
  std::map<Inode, NfsWrite> ours = nfs_writes_of(pid, attributes);
  std::erase_if(ours, [&](const auto& entry) {
    return !entry.second.write_only && entry.second.modified < started;
  });
  std::vector<std::string> paths;
  for (const int neighbour : neighbours) {
    if (ours.empty()) break;
    for (const auto& [inode, theirs] : nfs_writes_of(neighbour, NfsAttributes::cached)) {
      const auto shared = ours.find(inode);
      if (shared == ours.end() || (theirs.locked && shared->second.locked)) continue;
      paths.push_back(ours.extract(shared).mapped().path);
    }
  }
  return paths;
}

Result<> check_parting(const std::string& path, const AcceptedLosses& accepted) {
  return accepted.check(Loss::nfs_writers,
                        "it and another rank on its node write {} on NFS without locks, and from "
                        "two nodes they would overwrite each other's records",
                        path);
}

}  // namespace ferry::image
