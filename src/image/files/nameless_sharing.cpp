#include "image/files/nameless_sharing.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <memory>

#include "image/files/client_cache.h"
#include "image/files/mounts.h"
#include "image/files/notes.h"
#include "image/files/sharers.h"
#include "image/proc.h"
#include "image/trace/smaps.h"

namespace ferry::image {
namespace {

constexpr std::string_view deleted_suffix = " (deleted)";

std::string name_of_inode(std::uint64_t inode) {
  return fmt::format("inode {}", inode);
}

// "MAJOR:MINOR"
dev_t parse_device(std::string_view text, int base) {
  return makedev(leading_number(text, base), leading_number(text.substr(text.find(':') + 1), base));
}

std::set<dev_t> network_devices(int pid) {
  std::set<dev_t> devices;
  for (const Mount& mount : read_mounts(pid).value_or(Mounts())) {
    if (has_client_cache(mount.type) || !network_mounts({mount}).empty())
      devices.insert(parse_device(mount.device, 10));
  }
  return devices;
}

void add_inodes_in_use(int pid, std::set<Inode>& inodes) {
  for (const int number : list_proc(pid, "fd").value_or(std::vector<int>())) {
    const std::string link = proc_path(pid, fmt::format("fd/{}", number));
    if (const auto inode = inode_at(link, AT_STATX_DONT_SYNC)) inodes.insert(*inode);
  }
  const std::string maps = read_proc(pid, "maps").value_or("");
  for (const SmapsEntry& entry : parse_smaps(maps)) {
    if (entry.shared()) inodes.emplace(entry.device, entry.inode);
  }
}

// The kernel tells that only to root.
std::optional<nlink_t> count_links(int pid, const File& file) {
  struct stat status{};
  for (const auto& link : list_directory(proc_path(pid, "map_files")).value_or(FilePaths())) {
    if (read_link(link) == file.path && stat(link.c_str(), &status) == 0 &&
        status.st_ino == file.stamp.inode)
      return status.st_nlink;
  }
  return std::nullopt;
}

// Lists the directories of one mount, other than the system's, but opens no other mount. While a
// file is mapped, no other can get its inode number.
bool has_entry(int pid, const Mount& mount, const Mounts& mounts, std::uint64_t inode) {
  for (std::vector<std::string> unread{mount.point}; !unread.empty();) {
    const std::string directory = std::move(unread.back());
    unread.pop_back();
    const std::unique_ptr<DIR, int (*)(DIR*)> listing(opendir(seen_by(pid, directory).c_str()),
                                                      closedir);
    if (listing) keep_access_time(dirfd(listing.get()));
    while (const dirent* const entry = listing ? readdir(listing.get()) : nullptr) {
      const std::string_view name = entry->d_name;
      if (entry->d_ino == inode) return true;
      if ((entry->d_type != DT_DIR && entry->d_type != DT_UNKNOWN) || name == "." || name == "..")
        continue;
      std::string path = std::filesystem::path(directory) / name;
      if (!is_system_path(path, false) && std::ranges::count(mounts, path, &Mount::point) == 0)
        unread.push_back(std::move(path));
    }
  }
  return false;
}

// Other users than root can only search the file system. A file server is too large for that. No
// mount has the device of a memfd or of anonymous memory.
bool may_have_a_name(int pid, const File& file) {
  const Mounts mounts = read_mounts(pid).value_or(Mounts());
  const auto has_it = [&](const Mount& mount) {
    return parse_device(mount.device, 10) == file.device && mount_at(mount.point, mounts) == &mount;
  };
  if (std::ranges::none_of(mounts, has_it)) return false;
  if (const std::optional<nlink_t> links = count_links(pid, file)) return *links > 0;
  return std::ranges::any_of(mounts, [&](const Mount& mount) {
    return has_it(mount) && (!is_on_local_disk(mount.point, mounts) ||
                             has_entry(pid, mount, mounts, file.stamp.inode));
  });
}

}  // namespace

std::map<std::string, std::string> nameless_network_files(const std::vector<File>& files) {
  std::map<std::string, std::string> found;
  for (const File& file : files) {
    if (file.kind == FileKind::unlinked && file.networked)
      found[name_of_inode(file.stamp.inode)] = file.path;
  }
  return found;
}

std::set<std::string> network_inodes_in_use(int pid) {
  const std::set<dev_t> devices = network_devices(pid);
  std::set<Inode> inodes;
  for (const int each : with_descendants(pid)) add_inodes_in_use(each, inodes);
  std::set<std::string> names;
  for (const auto& [device, inode] : inodes) {
    if (devices.contains(device)) names.insert(name_of_inode(inode));
  }
  return names;
}

// Nobody writes an upgraded file of the system, or a replaced cache.
Result<> check_nameless_mappings(int pid, const std::vector<File>& files, std::set<Inode>& nameless,
                                 const AcceptedLosses& accepted) {
  if (accepted.has(Loss::nameless_files)) return {};
  for (const File& file : files) {
    if (file.kind != FileKind::shared_memory || !file.path.ends_with(deleted_suffix)) continue;
    const std::string name = file.path.substr(0, file.path.size() - deleted_suffix.size());
    const Inode inode{file.device, file.stamp.inode};
    if (is_system_path(name, false) || is_cache(name) || nameless.contains(inode)) continue;
    if (may_have_a_name(pid, file)) {
      return accepted.check(Loss::nameless_files,
                            "it {} a mapping of {}, which has been removed and may have another "
                            "name",
                            file.written ? "writes to" : "reads", name);
    }
    nameless.insert(inode);
  }
  return {};
}

}  // namespace ferry::image
