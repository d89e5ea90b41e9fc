#include "image/guest/notes.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "image/files/exclusive_mark.h"
#include "image/files/notes.h"
#include "image/guest/coordination.h"
#include "image/guest/kept_errno.h"
#include "image/guest/local_notes.h"
#include "image/guest/locate.h"
#include "image/guest/network_notes.h"
#include "image/guest/state.h"

// System calls are made directly wherever this library has taken the C library's name.
namespace ferry::image {

// Each host numbers its devices in its own way.
void note_use(int descriptor, const char* name) {
  static std::array<std::atomic<std::uint64_t>, 64> known;  // those of file servers
  static std::array<std::atomic<std::uint64_t>, 64> local;
  const KeptErrno kept;
  struct statx found{};
  if (syscall(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
              STATX_TYPE | STATX_UID | STATX_NLINK, &found) != 0 ||
      !(S_ISREG(found.stx_mode) || S_ISDIR(found.stx_mode)) || found.stx_nlink == 0)
    return;
  const std::uint64_t device = id_of(found).device;
  const std::uint64_t key = hash_of({device, move_count()});
  if (known[key % known.size()] == key) return;
  Path path;
  struct stat status{};
  if (local[key % local.size()] == key || !find_on_network(descriptor, path, status)) {
    local[key % local.size()] = key;
    const uid_t user = syscall(SYS_geteuid);
    return note_way_to(descriptor, name, user != 0 && found.stx_uid == user);
  }
  known[key % known.size()] = key;
  if (!is_system_path(path.view(), true))
    write_note(ShortPath().append("{}/{:x}{}", notes_directory, device, served_note_suffix), path);
}

void note_open_for_write(int descriptor, int flags) {
  const KeptErrno kept;
  Path path;
  struct stat status{};
  if (!find_on_network(descriptor, path, status)) {
    if (!S_ISREG(status.st_mode) || status.st_nlink == 0 || syscall(SYS_geteuid) == 0) return;
    if (status.st_uid != syscall(SYS_geteuid)) note_way_to(descriptor, nullptr, true);
    return note_written_mount(descriptor);
  }
  refresh_status(descriptor, status);
  note_file_system(path, status.st_dev);
  const bool only_allows = (flags & (O_ACCMODE | O_TRUNC | O_APPEND | O_EXCL)) == O_RDWR;
  if (!in_mpi_file_open && !(only_allows && watch_for_change(descriptor, status)))
    note_network_write(path, status.st_size == 0 && (flags & O_APPEND) == 0);
}

void note_close(int descriptor, bool has_buffered_output) {
  const KeptErrno kept;
  const std::optional<FileAtOpen> at_open = find_change(descriptor, has_buffered_output);
  if (!at_open) return;
  struct stat status{};
  if (Path path; find_on_network(descriptor, path, status))
    note_network_write(path, at_open->size == 0);
}

void forget_name(int directory, const char* name) {
  const KeptErrno kept;
  if (Path path; find_on_network(directory, name, path)) forget_network_file(path);
}

OpeningNote::OpeningNote() {
  const KeptErrno kept;
  note_.append("{}/{}{}", notes_directory, syscall(SYS_gettid), opening_note_suffix);
  syscall(SYS_symlink, "opening", note_.c_str());
}

OpeningNote::~OpeningNote() {
  const KeptErrno kept;
  syscall(SYS_unlink, note_.c_str());
}

}  // namespace ferry::image
