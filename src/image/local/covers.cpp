#include "image/local/covers.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/hang_watch.h"
#include "image/files/notes.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/root_links.h"
#include "image/proc.h"

namespace ferry::image::local {
namespace {

// Each takes a mount in each rank.
constexpr std::size_t covered_names_max = 4096;

std::optional<std::vector<Name>> names_to_cover(const std::string& directory) {
  const Fd opened(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return list_names(opened.get(), [](std::size_t count) { return count <= covered_names_max; });
}

Result<> make_mount_point(const std::string& path, bool is_directory) {
  FERRY_TRY(reach_guarded(directory_of(path), ACCESSPERMS));
  const bool is_made = call_guarded(path, [&](int above, const char* name) {
    return is_directory ? mkdirat(above, name, ACCESSPERMS) : mknodat(above, name, S_IFREG, 0);
  });
  return is_made ? Result<>() : fail_errno("cannot make {}", path);
}

// A file server that is mounted there is not asked.
Result<> show_in_cover(const std::string& real, const std::string& twin, std::vector<Bind>& binds) {
  struct statx found{};
  constexpr int flags = AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC;
  if (status_at(AT_FDCWD, twin) || statx(AT_FDCWD, real.c_str(), flags, STATX_TYPE, &found) != 0)
    return {};
  if (S_ISLNK(found.stx_mode)) {
    if (symlink_guarded(link_target_at(AT_FDCWD, real), twin)) return {};
    return fail_errno("cannot make {}", twin);
  }
  binds.push_back({real, real});
  return make_mount_point(twin, S_ISDIR(found.stx_mode));
}

}  // namespace

std::optional<std::string> find_coverable_above(const std::string& path, const Mounts& mounts) {
  if (!is_on_local_disk(path, mounts)) return std::nullopt;
  std::string nearest = directory_of(path);
  while (nearest != "/" && !S_ISDIR(status_at(AT_FDCWD, nearest).value_or(Status()).mode))
    nearest = directory_of(nearest);
  if ((nearest == "/" && type_at("/", mounts) == "rootfs") || !names_to_cover(nearest))
    return std::nullopt;
  return nearest;
}

Result<std::vector<Bind>> prepare_cover(const std::string& directory,
                                        const std::vector<MissingPath>& missing) {
  const WorkingAt working(directory);
  const std::string cover =
      fmt::format("{}/cover/{:x}", missing.front().root->directory, note_hash(directory));
  const std::optional<std::vector<Name>> names = names_to_cover(directory);
  if (!names) return fail_errno("cannot list {}", directory);
  for (const auto& [path, root] : missing) {
    const std::string real = real_path_of(path);
    if (!is_within(real, directory)) return fail_transient("{} has changed", path);
    FERRY_TRY(make_mount_point(joined(cover, relative_to(real, directory)), !root->is_file));
  }
  std::vector<Bind> binds{{.from = cover, .to = directory, .is_read_only = true}};
  for (const Name& name : *names) {
    if (!is_own_name(name.text))
      FERRY_TRY(show_in_cover(joined(directory, name.text), joined(cover, name.text), binds));
  }
  // Only the ranks' namespaces have these.
  for (const std::string own : {scratch_mount, notes_directory, guest_mount}) {
    if (directory_of(own) != directory || std::ranges::count(binds, own, &Bind::to) > 0) continue;
    FERRY_TRY(make_mount_point(joined(cover, last_name_of(own)), true));
    binds.push_back({own, own});
  }
  return binds;
}

}  // namespace ferry::image::local
