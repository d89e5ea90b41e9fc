#include "image/guest/local_notes.h"

#include <fcntl.h>

#include <atomic>

#include "base/time.h"
#include "image/files/neighbour_note.h"
#include "image/guest/kept_errno.h"
#include "image/guest/note_text.h"
#include "image/guest/state.h"
#include "image/keeper/owner_requests.h"

namespace ferry::image {
namespace {

bool read_path_of(int descriptor, Path& path) {
  return path.read_link(ShortPath().append("/proc/thread-self/fd/{}", descriptor).c_str());
}

std::string_view without_last_name(std::string_view path) {
  return path.substr(0, path.rfind('/'));
}

// Calls `visit` with each directory above an absolute path, from the top down, while it gives true.
void for_each_above(std::string_view path, const auto& visit) {
  Path directory;
  for (std::size_t end = 0; (end = path.find('/', end + 1)) != path.npos;) {
    directory.append("{}", path.substr(directory.view().size(), end - directory.view().size()));
    if (!visit(directory)) return;
  }
}

// The path up to the name in the last directory that cannot be listed, or nothing.
std::string_view unlisted_name_in(std::string_view path) {
  std::size_t end = 0;
  for_each_above(path, [&](const Path& directory) {
    if (syscall(SYS_access, directory.c_str(), R_OK) != 0 && errno == EACCES)
      end = std::min(path.find('/', directory.view().size() + 1), path.size());
    return true;
  });
  return path.substr(0, end);
}

void write_way_note(const Path& path) {
  write_note(
      ShortPath().append("{}/{:x}{}", notes_directory, note_hash(path.view()), way_note_suffix),
      path);
}

// On the way down from the working directory, the user's own links travel, and may be any number.
bool may_stay_behind(std::string_view name, const struct stat& link) {
  Path working;
  return name.starts_with('/') || name.starts_with("../") || link.st_uid != syscall(SYS_geteuid) ||
         link.st_uid == keeper::overflow_id ||
         (working.read_link("/proc/thread-self/cwd") && working.view() == "/");
}

void note_link(const Path& link) {
  if (link.view().starts_with('/')) return write_way_note(link);
  const int place = static_cast<int>(
      syscall(SYS_openat, AT_FDCWD, link.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  if (Path absolute; read_path_of(place, absolute)) write_way_note(absolute);
  syscall(SYS_close, place);
}

// A link that is newer than the rank may be its own, of which it can make any number.
void note_first_link_in(std::string_view name) {
  if (is_system_path(name, true)) return;
  for_each_above(name, [name](const Path& directory) {
    struct stat link{};
    struct stat rank{};
    if (syscall(SYS_lstat, directory.c_str(), &link) != 0 || !S_ISLNK(link.st_mode)) return true;
    if (syscall(SYS_stat, scratch_mount, &rank) == 0 &&
        to_duration(link.st_ctim) < to_duration(rank.st_ctim) && may_stay_behind(name, link))
      note_link(directory);
    return false;
  });
}

// The count is bounded, since a job may read any number of them.
void note_neighbour(std::string_view path) {
  constexpr int notes_max = 64;
  static std::atomic<int> count;
  Path working;
  if (count >= notes_max || !working.read_link("/proc/thread-self/cwd")) return;
  for_each_above(path, [&](const Path& directory) {
    if (is_within(working.view(), directory.view())) return true;
    ShortPath note;
    note.append("{}/{:x}{}", notes_directory, note_hash(directory.view()), neighbour_note_suffix);
    if (directory.view().rfind('/') > 0 &&
        syscall(SYS_symlink, directory.c_str(), note.c_str()) == 0)
      ++count;
    return false;
  });
}

// Each host numbers its mounts in its own way.
void note_first_on_mount(int descriptor, std::string_view suffix) {
  static std::array<std::atomic<std::uint64_t>, 64> known;
  struct statx found{};
  if (move_count() == 0 ||
      syscall(SYS_statx, descriptor, "", AT_EMPTY_PATH, STATX_MNT_ID, &found) != 0)
    return;
  const std::uint64_t key = hash_of({found.stx_mnt_id, move_count() + note_hash(suffix)});
  if (Path path; known[key % known.size()].exchange(key) != key && read_path_of(descriptor, path))
    write_note(ShortPath().append("{}/{:x}{}", notes_directory, key, suffix), path);
}

}  // namespace

// Only what the user may write can be a root, or lie in one as the user's.
void note_way_to(int descriptor, const char* name, bool is_users) {
  static std::array<std::atomic<std::uint64_t>, 64> known;  // directories
  const bool is_root = syscall(SYS_geteuid) == 0;
  if (is_root) note_first_on_mount(descriptor, opened_mount_note_suffix);
  Path path;
  if (!read_path_of(descriptor, path) || is_system_path(path.view(), is_users)) return;
  const std::string_view directory = without_last_name(path.view());
  const bool has_way = name != nullptr && std::string_view(name).find('/') != path.view().npos;
  const std::string_view way = has_way ? without_last_name(name) : directory;
  const std::uint64_t key = hash_of({note_hash(directory), note_hash(way) + (is_users ? 1 : 0)});
  if (known[key % known.size()] == key) return;
  if (way != directory) note_first_link_in(name);
  if (is_root) note_neighbour(path.view());
  Path unlisted;
  unlisted.append("{}", unlisted_name_in(path.view()));
  if (!unlisted.view().empty() && (is_users || syscall(SYS_access, unlisted.c_str(), W_OK) == 0))
    write_way_note(unlisted);
  if (unlisted.view() != path.view()) known[key % known.size()] = key;
}

void note_way_into(const char* name) {
  const KeptErrno kept;
  // The first call tells whether the name can be read at all.
  if (syscall(SYS_access, name, X_OK) == 0) note_first_link_in(Path().append("{}/", name).view());
}

void note_written_mount(int descriptor) {
  note_first_on_mount(descriptor, written_mount_note_suffix);
}

}  // namespace ferry::image
