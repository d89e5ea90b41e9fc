#include "image/files/fuse_mounts.h"

#include <unistd.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "image/files/noted.h"
#include "image/files/notes.h"
#include "image/proc.h"
#include "image/trace/smaps.h"

namespace ferry::image {
namespace {

std::optional<Mount> fuse_mount_at(const std::string& path, const Mounts& mounts) {
  const Mount* const mount = path.starts_with('/') ? mount_at(path, mounts) : nullptr;
  return mount != nullptr && is_writable_fuse(*mount) ? std::optional(*mount) : std::nullopt;
}

// Calls `add` with each path that the process has in use, and whether it holds that file.
void visit_present_uses(int pid, const auto& add) {
  add(read_link(proc_path(pid, "cwd")).value_or(""), false);
  for (const int number : list_proc(pid, "fd").value_or(std::vector<int>()))
    add(read_link(proc_path(pid, fmt::format("fd/{}", number))).value_or(""), true);
  const std::string maps = read_proc(pid, "maps").value_or("");
  std::map<std::string_view, bool> is_executed;
  for (const SmapsEntry& entry : parse_smaps(maps))
    is_executed[entry.name] |= entry.permissions[2] == 'x';
  for (const auto& [path, executed] : is_executed) add(std::string(path), !executed);
}

}  // namespace

// In a container, lxcfs serves some of the kernel's own files.
bool is_writable_fuse(const Mount& mount) {
  return is_fuse(mount) && mount.is_writable &&
         !is_within_any(mount.point, std::array{"/proc", "/sys"});
}

std::vector<FuseUse> list_fuse_uses(int pid, const std::optional<MountPoints>& unused) {
  const Mounts mounts = read_mounts(pid).value_or(Mounts());
  if (std::ranges::none_of(mounts, is_writable_fuse)) return {};
  std::map<Mount, bool> used;
  const auto add = [&](const std::string& path, bool holds_or_writes) {
    if (const auto mount = fuse_mount_at(path, mounts)) used[*mount] |= holds_or_writes;
  };
  // The keeper comes first, and does not move.
  const std::vector<int> processes = with_descendants(pid);
  for (const int each : processes | std::views::drop(1)) visit_present_uses(each, add);
  for (const std::string& path : noted_paths(pid, {first_write_note_suffix})) add(path, true);
  for (const std::string& path : noted_paths(pid, {served_note_suffix})) add(path, false);
  for (const Mount& mount : mounts) {
    if (unused && std::ranges::count(*unused, mount.point) == 0) add(mount.point, false);
  }
  std::vector<FuseUse> uses;
  uses.reserve(used.size());
  for (const auto& [mount, holds_or_writes] : used) uses.push_back({mount, holds_or_writes});
  return uses;
}

Result<> check_fuse_uses(const std::vector<FuseUse>& uses, NextMount next,
                         const AcceptedLosses& accepted) {
  for (const auto& [mount, holds_or_writes] : uses) {
    if (next == NextMount::same && !holds_or_writes) continue;
    FERRY_TRY(accepted.check(Loss::fuse,
                             "it uses the FUSE mount {} ({}), whose program's caches and locks "
                             "ferry can neither see nor take along",
                             mount.point, mount.type));
  }
  return {};
}

std::optional<Mount> fuse_mount_at(const std::string& path) {
  return fuse_mount_at(path, read_mounts(getpid()).value_or(Mounts()));
}

}  // namespace ferry::image
