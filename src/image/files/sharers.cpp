#include "image/files/sharers.h"

#include <fcntl.h>
#include <sys/sysmacros.h>

#include <map>

#include "image/files/hidden_mappers.h"
#include "image/files/names.h"
#include "image/files/notes.h"
#include "image/files/others_maps.h"
#include "image/lent_memfd.h"
#include "image/proc.h"
#include "image/trace/smaps.h"

namespace ferry::image {
namespace {

using Files = std::map<Inode, const File*>;
using FileObstacles = std::map<std::string, Error>;

Error describe_writer(const File& file, int other) {
  if (file.networked)
    return fail("it has mapped {}, and process {} here writes to it", file.path, other).value();
  return {fmt::format("the destination cannot see {}, and process {} here writes to it; put the "
                      "file on a shared file system",
                      file.path, other),
          0, !file.written};
}

void find_writes(int other, const HostPaths& theirs, const Files& ours, FileObstacles& found) {
  if (theirs.empty()) return;
  for (const auto& [inode, file] : ours) {
    for (auto [way, end] = theirs.equal_range(file->path); way != end; ++way) {
      if (inode_at(way->second) == inode)
        found.try_emplace(file->path, describe_writer(*file, other));
    }
  }
}

// A stuck process does not show what it has mapped. For a rank, any file that it can reach counts.
void doubt_mappings(int pid, int other, bool is_rank, const Files& ours,
                    const AcceptedLosses& accepted, FileObstacles& found) {
  if (accepted.has(Loss::local_sharing)) return;
  const HiddenMappers hidden(pid, other);
  for (const auto& [inode, file] : ours) {
    if (file->kind == FileKind::named && inode_at(seen_by(other, file->path)) != inode) continue;
    if (!is_rank && !hidden.may_use(*file)) continue;
    Result<> doubt = accepted.check(Loss::local_sharing,
                                    "process {} here is stuck in the kernel, so ferry cannot tell "
                                    "whether it has mapped {}; end that process",
                                    other, file->path);
    doubt.error().transient = true;
    found.try_emplace(file->path, doubt.error());
  }
}

// On overlayfs and btrfs, /proc/PID/maps may give a file another device than stat does.
const File* find_mapped(int other, const SmapsEntry& entry, const Files& ours) {
  if (const auto found = ours.find({entry.device, entry.inode}); found != ours.end())
    return found->second;
  for (const auto& [inode, file] : ours) {
    if (!entry.name.starts_with(file->path)) continue;
    if (file->kind == FileKind::unlinked
            ? entry.inode == inode.second
            : file->kind == FileKind::named && entry.name == file->path &&
                  inode_at(seen_by(other, file->path)) == inode)
      return file;
  }
  return nullptr;
}

void find_mappings(int other, std::string_view maps, const Files& ours, FileObstacles& found) {
  for (const SmapsEntry& entry : parse_smaps(maps)) {
    if (!entry.shared()) continue;
    const bool writable = entry.permissions[1] == 'w';
    const File* const file = find_mapped(other, entry, ours);
    if (file == nullptr || !(writable || file->written)) continue;
    const std::string& path = file->path;
    found.try_emplace(
        path,
        Error{fmt::format(
            "it shares memory ({}) with process {}; ranks that move must use messages instead",
            path, other)});
  }
}

}  // namespace

std::optional<Inode> inode_at(const std::string& path, int statx_flags) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), statx_flags | AT_NO_AUTOMOUNT, STATX_INO, &status) != 0)
    return std::nullopt;
  return Inode{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
}

HostPaths open_for_writing(int pid) {
  HostPaths ways;
  for (const int number : list_proc(pid, "fd").value_or(std::vector<int>())) {
    const std::string link = proc_path(pid, fmt::format("fd/{}", number));
    struct stat status{};
    if (lstat(link.c_str(), &status) == 0 && (status.st_mode & S_IWUSR) != 0)
      ways.emplace(read_name(pid, link).value_or(""), link);
  }
  return ways;
}

Result<> check_unshared(int pid, const std::vector<File>& files, Travel travel, HostSurvey& host,
                        const AcceptedLosses& accepted, bool is_stopped) {
  const std::string unshared = fmt::format("/memfd:{} (deleted)", unshared_memfd_name);
  Files ours;
  for (const File& file : files) {
    if (file.path != unshared && file.path != lent_memfd_path)
      ours[{file.device, file.stamp.inode}] = &file;
  }
  if (ours.empty()) return {};
  const std::string own_space = FERRY_TRY(read_link(proc_path(pid, "ns/pid")));
  const NeighbourRank* const own = host.rank_in(own_space);
  std::set<int> others;
  for (const auto& [inode, file] : ours)
    others.merge(FERRY_TRY(host.possible_sharers(file->path, inode.second, is_stopped)));
  FileObstacles found;
  for (const int other : others) {
    const std::string space = pid_namespace_of(other);
    const NeighbourRank* const rank = travel == Travel::in_copy ? host.rank_in(space) : nullptr;
    if (space == own_space || (rank && own && own->copy != 0 && rank->copy == own->copy)) continue;
    if (const std::optional<std::string> maps = read_maps_unless_stuck(other)) {
      find_mappings(other, *maps, ours, found);
    } else if (const bool is_rank = host.rank_in(space) != nullptr; is_rank || is_stopped) {
      doubt_mappings(pid, other, is_rank, ours, accepted, found);
    }
    if (rank && accepted.has(Loss::local_sharing)) continue;
    find_writes(other, open_for_writing(other), ours, found);
  }
  if (found.empty()) return {};
  return tl::unexpected(found.begin()->second);
}

}  // namespace ferry::image
