// A note outlives its file if the file's directory is renamed, or if somebody else removes the
// file. Such notes say nothing, and go when room is needed.
#include <dirent.h>
#include <fcntl.h>
#include <sys/vfs.h>

#include "base/kernel_time.h"
#include "image/guest/note_text.h"

namespace ferry::image {
namespace {

// With less, the notes would be searched again and again.
constexpr std::size_t free_notes_min = 1024;

bool is_absent(const Path& path) {
  struct stat status{};
  return syscall(SYS_lstat, path.c_str(), &status) != 0 && errno == ENOENT;
}

bool is_new(const ShortPath& note) {
  // Not a timeout: the note of a new name is made just before the name.
  constexpr Duration lead = 250ms;
  struct stat status{};
  return syscall(SYS_lstat, note.c_str(), &status) != 0 ||
         std::chrono::abs(read_clock(CLOCK_REALTIME_COARSE) - to_duration(status.st_mtim)) < lead;
}

void remove_if_stale(std::string_view name) {
  if (name.find('.') != name.npos) return;
  const auto note = ShortPath().append("{}/{}", notes_directory, name);
  Path path;
  if (!path.read_link(note.c_str()) || is_new(note) || !is_absent(path)) return;
  syscall(SYS_unlink, note.c_str());
  // Another thread may have made it anew.
  if (!is_absent(path) && syscall(SYS_symlink, path.c_str(), note.c_str()) != 0 && errno != EEXIST)
    mark_notes_lost();
}

}  // namespace

bool remove_stale_notes() {
  struct stat status{};
  if (syscall(SYS_stat, notes_directory, &status) != 0 || (status.st_mode & notes_lost_mode) != 0)
    return false;
  const long notes = syscall(SYS_open, notes_directory, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const PathBuffer entries;
  for (long size = 0; (size = syscall(SYS_getdents64, notes, entries.data(), PATH_MAX)) > 0;) {
    for (long offset = 0; offset < size;) {
      const auto& entry = *reinterpret_cast<const dirent64*>(entries.data() + offset);
      remove_if_stale(entry.d_name);
      offset += entry.d_reclen;
    }
  }
  syscall(SYS_close, notes);
  struct statfs room{};
  return syscall(SYS_statfs, notes_directory, &room) == 0 && room.f_ffree >= free_notes_min &&
         room.f_bfree >= free_notes_min;
}

}  // namespace ferry::image
