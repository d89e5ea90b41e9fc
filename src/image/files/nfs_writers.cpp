#include "image/files/nfs_writers.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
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

// With `nolock` or `local_lock`, a lock excludes only the processes of one host.
bool has_server_locks(int pid, std::string_view descriptor_info) {
  const std::string mounts = read_proc(pid, "mountinfo").value_or("");
  const std::string start = fmt::format("{} ", value_after(descriptor_info, "mnt_id"));
  return std::ranges::any_of(lines_of(mounts), [&](std::string_view mount) {
    return mount.starts_with(start) && mount.find(",local_lock=none") != std::string_view::npos;
  });
}

bool is_on_nfs(const std::string& path) {
  struct statfs disk{};
  return statfs(path.c_str(), &disk) == 0 && disk.f_type == NFS_SUPER_MAGIC;
}

std::map<Inode, NfsWrite> nfs_writes_of(int pid) {
  std::map<Inode, NfsWrite> writes;
  for (const auto& [path, link] : open_for_writing(pid)) {
    struct stat status{};
    if (!is_on_nfs(link) || stat(link.c_str(), &status) != 0) continue;
    if (has_coordinated(pid, status.st_ino, Coordination::mpi_io)) continue;
    const std::string info = read_proc(pid, "fdinfo" + link.substr(link.rfind('/'))).value_or("");
    NfsWrite& write = writes[{status.st_dev, status.st_ino}];
    write.path = path;
    write.modified = to_duration(status.st_mtim);
    write.write_only |= (leading_number(value_after(info, "flags"), 8) & O_ACCMODE) == O_WRONLY;
    write.locked =
        has_coordinated(pid, status.st_ino, Coordination::locks) && has_server_locks(pid, info);
  }
  return writes;
}

}  // namespace

std::vector<std::string> unlocked_nfs_writes(int pid, std::span<const int> neighbours,
                                             Duration started) {
  if (neighbours.empty()) return {};
  std::map<Inode, NfsWrite> ours = nfs_writes_of(pid);
  std::erase_if(ours, [&](const auto& entry) {
    return !entry.second.write_only && entry.second.modified < started;
  });
  std::vector<std::string> paths;
  for (const int neighbour : neighbours) {
    if (ours.empty()) break;
    for (const auto& [inode, theirs] : nfs_writes_of(neighbour)) {
      const auto shared = ours.find(inode);
      if (shared == ours.end() || (theirs.locked && shared->second.locked)) continue;
      paths.push_back(ours.extract(shared).mapped().path);
    }
  }
  return paths;
}

}  // namespace ferry::image
