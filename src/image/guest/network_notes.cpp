#include "image/guest/network_notes.h"

#include <fcntl.h>

#include <atomic>

#include "base/kernel_time.h"
#include "image/guest/note_table.h"
#include "image/guest/state.h"

namespace ferry::image {
namespace {

// By descriptor. A close leaves the entry, because a child of vfork closes in its parent's memory.
std::array<FileAtOpen, 4096> watched_files;

FileAtOpen* entry_for(int descriptor) {
  const auto index = static_cast<std::size_t>(descriptor);
  return index < watched_files.size() ? &watched_files[index] : nullptr;
}

bool is_readable_on(const Path& directory, dev_t device) {
  struct stat status{};
  return syscall(SYS_stat, directory.c_str(), &status) == 0 && status.st_dev == device &&
         syscall(SYS_access, directory.c_str(), R_OK) == 0;
}

// Its stack frame is large.
[[gnu::noinline]] void write_file_system_note(std::string_view path, dev_t device) {
  Path top;
  top.append("/");
  for (std::size_t end = 0;
       !is_readable_on(top, device) && (end = path.find('/', end + 1)) != path.npos;)
    top.append("{}", path.substr(top.view().size(), end - top.view().size()));
  write_note(ShortPath().append("{}/{:x}{}", notes_directory, note_hash(top.view()),
                                file_system_note_suffix),
             top);
  write_note(ShortPath().append("{}/{:x}{}", notes_directory, note_hash(top.view()),
                                first_write_note_suffix),
             Path().append("{}", path));
}

}  // namespace

// Each host numbers its devices in its own way.
void note_file_system(const Path& path, dev_t device) {
  static std::array<std::atomic<std::uint64_t>, 16> noted;
  const std::uint64_t key = hash_of({device, move_count()});
  std::atomic<std::uint64_t>& slot = noted[key % noted.size()];
  if (slot == key) return;
  write_file_system_note(path.view(), device);
  slot = key;
}

void refresh_status(int descriptor, struct stat& status) {
  struct statx fresh{};
  syscall(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE | STATX_MTIME,
          &fresh);
  syscall(SYS_fstat, descriptor, &status);
}

void note_network_write(const Path& path, bool was_empty) {
  write_note(was_empty ? new_file_notes : updated_file_notes, path);
}

void forget_network_file(const Path& path) {
  remove_note(new_file_notes, path);
  remove_note(updated_file_notes, path);
}

bool watch_for_change(int descriptor, const struct stat& status) {
  FileAtOpen* const entry = entry_for(descriptor);
  if (entry != nullptr) *entry = {status.st_ino, status.st_size, to_duration(status.st_mtim)};
  return entry != nullptr;
}

std::optional<FileAtOpen> find_change(int descriptor, bool has_buffered_output) {
  const FileAtOpen* const entry = entry_for(descriptor);
  struct stat status{};
  if (entry == nullptr || entry->inode == 0 ||
      (syscall(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) != O_RDWR ||
      syscall(SYS_fstat, descriptor, &status) != 0 || status.st_ino != entry->inode)
    return std::nullopt;
  const bool changed =
      status.st_size != entry->size || to_duration(status.st_mtim) != entry->modified;
  return changed || has_buffered_output ? std::optional(*entry) : std::nullopt;
}

}  // namespace ferry::image
