#include "image/guest/note_table.h"

#include <fcntl.h>

#include <optional>

#include "base/kernel_time.h"

namespace ferry::image {
namespace {

// The number of slots in which a path's note may be. A table can then be half full before it loses
// one.
constexpr std::size_t probes = 16;

ShortPath slot_for(const NoteTable& table, const Path& path, std::size_t probe) {
  const std::size_t hash = note_hash(path.view());
  const std::size_t slot = (hash + probe * ((hash >> 32) | 1)) % table.slots;
  return ShortPath().append("{}/{}{}", notes_directory, slot, table.suffix);
}

std::optional<ShortPath> find_note(const NoteTable& table, const Path& path) {
  Path noted;
  for (std::size_t probe = 0; probe < probes; ++probe) {
    const ShortPath slot = slot_for(table, path, probe);
    if (noted.read_link(slot.c_str()) && noted.view() == path.view()) return slot;
  }
  return std::nullopt;
}

// If all are taken, the note that was used longest ago is removed.
ShortPath free_slot(const NoteTable& table, const Path& path) {
  ShortPath oldest;
  Duration oldest_time = Duration::max();
  for (std::size_t probe = 0; probe < probes; ++probe) {
    const ShortPath slot = slot_for(table, path, probe);
    struct stat status{};
    if (syscall(SYS_lstat, slot.c_str(), &status) != 0) return slot;
    if (to_duration(status.st_mtim) >= oldest_time) continue;
    oldest = slot;
    oldest_time = to_duration(status.st_mtim);
  }
  if (table.suffix == updated_file_notes.suffix)
    syscall(SYS_symlink, "overflow",
            ShortPath().append("{}/{}", notes_directory, overflow_note).c_str());
  syscall(SYS_unlink, oldest.c_str());
  return oldest;
}

}  // namespace

void write_note(const NoteTable& table, const Path& path) {
  if (const std::optional<ShortPath> note = find_note(table, path)) {
    syscall(SYS_utimensat, AT_FDCWD, note->c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
  } else {
    write_note(free_slot(table, path), path);
  }
}

void remove_note(const NoteTable& table, const Path& path) {
  if (const std::optional<ShortPath> note = find_note(table, path))
    syscall(SYS_unlink, note->c_str());
}

}  // namespace ferry::image
