#include "image/software/known_versions.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <map>
#include <mutex>

#include "image/files/mounts.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// The numbers are those of /proc/PID/maps, which needs no disk.
using MappedKey = std::pair<Inode, std::string>;
using Versions = std::map<MappedKey, SoftwareFile>;

std::mutex versions_mutex;
Versions versions;

MappedKey mapped_key(const SmapsEntry& entry) {
  return {{entry.device, entry.inode}, std::string(entry.name)};
}

std::optional<SoftwareFile> find_version(const SmapsEntry& entry) {
  const std::scoped_lock lock(versions_mutex);
  const auto known = versions.find(mapped_key(entry));
  return known != versions.end() ? std::optional(known->second) : std::nullopt;
}

// With a process that has mapped each.
std::map<MappedKey, int> list_mapped_software(std::span<const int> pids) {
  const Mounts mounts = read_mounts(getpid()).value_or(Mounts());
  std::map<MappedKey, int> users;
  for (const int pid : pids) {
    const std::string maps = read_proc(pid, "maps").value_or("");
    for (const SmapsEntry& entry : parse_smaps(maps)) {
      if (!entry.name.starts_with('/') || users.contains(mapped_key(entry))) continue;
      const File file{.path = std::string(entry.name),
                      .stamp = {.size = entry.range.size},
                      .written = entry.shared() && (entry.protection() & PROT_WRITE) != 0,
                      .executed = (entry.protection() & PROT_EXEC) != 0,
                      .mapped_shared = entry.shared()};
      if (is_software(file) && is_on_local_disk(file.path, mounts)) users[mapped_key(entry)] = pid;
    }
  }
  return users;
}

}  // namespace

// A name may go to another file while it is read, and the second listing then shows that. The disk
// may fail at any moment, so the versions that cannot be read stay as they are.
void note_versions(std::span<const int> pids, bool are_all) {
  Versions found;
  for (const auto& [key, pid] : list_mapped_software(pids)) {
    if (auto version = read_software_file(pid, key.second)) found[key] = std::move(*version);
  }
  const std::map<MappedKey, int> mapped = list_mapped_software(pids);
  const std::scoped_lock lock(versions_mutex);
  for (auto& [key, version] : found) {
    if (mapped.contains(key)) versions[key] = std::move(version);
  }
  if (are_all)
    std::erase_if(versions, [&](const auto& each) { return !mapped.contains(each.first); });
}

// One call for each disk tells whether it has failed, since this runs in every freeze.
std::optional<SoftwareFile> FailedDisks::version_of(int pid, const SmapsEntry& entry) {
  const auto disk = has_failed_.find(entry.device);
  if (entry.inode == 0 || (disk != has_failed_.end() && !disk->second)) return std::nullopt;
  std::optional<SoftwareFile> version = find_version(entry);
  if (!version || (entry.shared() && entry.has("mw"))) return std::nullopt;
  const std::string path = seen_by(pid, version->path);
  if (disk == has_failed_.end()) {
    const Result<Fd> file = open_file(path, O_RDONLY | O_NONBLOCK);
    has_failed_[entry.device] = !file && file.error().error_number == EIO;
  }
  if (!has_failed_[entry.device]) return std::nullopt;
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return version;
  const Stamp stamp = stamp_of(status);
  return stamp.size == version->size && stamp.modified == version->modified ? version
                                                                            : std::nullopt;
}

}  // namespace ferry::image
