#include "image/guest/read_files.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <atomic>

#include "image/files/cache_notes.h"
#include "image/files/lock_gate_file.h"
#include "image/guest/kept_errno.h"
#include "image/guest/locate.h"
#include "image/guest/notes.h"
#include "image/guest/state.h"

// System calls are made directly wherever this library has taken the C library's name.
namespace ferry::image {
namespace {

ShortPath note_for(std::string_view path, std::string_view suffix) {
  return ShortPath().append("{}/{:x}{}", notes_directory, note_hash(path), suffix);
}

// Forgetting a file costs only a few system calls. A new name changes its time of change.
bool is_first_sight(const struct statx& status) {
  static std::array<std::atomic<std::uint64_t>, 4096> slots;
  const std::uint64_t key =
      hash_of({hash_of(id_of(status)) + move_count(), status.stx_ctime.tv_nsec});
  return slots[key % slots.size()].exchange(key) != key;
}

// A write beyond the limit on the size of files would kill the program.
bool add_to_filter(std::string_view path) {
  rlimit size{};
  if (getrlimit(RLIMIT_FSIZE, &size) != 0 || size.rlim_cur < read_filter_begin + read_filter_bytes)
    return false;
  const long filter = syscall(SYS_openat, AT_FDCWD, lock_gate_path, O_RDWR | O_CLOEXEC);
  if (filter < 0) return false;
  const bool added = std::ranges::all_of(read_filter_offsets(note_hash(path)), [&](off_t offset) {
    return syscall(SYS_pwrite64, filter, "r", 1, offset) == 1;
  });
  syscall(SYS_close, filter);
  return added;
}

// Another process may have replaced the file since it was opened. Its former path counts then.
bool locate_as_opened(int descriptor, Path& path) {
  constexpr std::string_view mark = " (deleted)";
  Path link;
  const bool is_local = locate(descriptor, link);
  if (!is_local) link.read_link(ShortPath().append("/proc/thread-self/fd/{}", descriptor).c_str());
  std::string_view name = link.view();
  const bool is_deleted = name.ends_with(mark);
  if (is_deleted) name.remove_suffix(mark.size());
  path.append("{}", name);
  return is_local || (is_deleted && !name.starts_with(scratch_mount) && !is_cache(name));
}

}  // namespace

void note_open_for_read(int descriptor) {
  const KeptErrno kept;
  struct statx status{};
  if (syscall(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
              STATX_TYPE | STATX_MODE | STATX_INO | STATX_UID | STATX_CTIME, &status) != 0 ||
      !S_ISREG(status.stx_mode) || !is_first_sight(status))
    return;
  Path path;
  if (!locate_as_opened(descriptor, path) || is_system_path(path.view(), status.stx_uid != 0))
    return;
  if (is_cache(path.view()) && !is_bytecode_cache(path.view()) && has_room_for_cache_notes())
    write_note(note_for(path.view(), cached_note_suffix), path);
  if (status.stx_uid == geteuid()) note_if_handed_over(path, status.stx_mode);
  if (!add_to_filter(path.view())) write_note(note_for(path.view(), read_note_suffix), path);
}

}  // namespace ferry::image
