#include "image/guest/server_locks.h"

#include <fcntl.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <atomic>

#include "image/files/server_lock_notes.h"
#include "image/guest/coordination.h"
#include "image/guest/kept_errno.h"
#include "image/guest/note_text.h"
#include "image/guest/state.h"

namespace ferry::image {
namespace {

// The keys of the file systems and kinds whose locks the kernel lists. Asking a file server for its
// type takes a round trip.
std::atomic<std::uint64_t>& slot_of(std::uint64_t key) {
  static std::array<std::atomic<std::uint64_t>, 16> listed;
  return listed[key % listed.size()];
}

ShortPath note_of(std::uint64_t device, std::uint64_t inode, std::string_view suffix) {
  return ShortPath().append(server_lock_note_format, notes_directory, device, inode, suffix);
}

bool is_listed(int descriptor, LockKind kind) {
  const auto path = ShortPath().append("/proc/thread-self/fdinfo/{}", descriptor);
  const long file = syscall(SYS_openat, AT_FDCWD, path.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return false;
  const PathBuffer room;
  const std::string_view info(room.data(),
                              std::max(0L, syscall(SYS_read, file, room.data(), PATH_MAX)));
  syscall(SYS_close, file);
  const auto has = [&](std::string_view word) { return info.find(word) != info.npos; };
  return kind == LockKind::flock ? has("FLOCK") : has("POSIX") || has("OFDLCK");
}

}  // namespace

ServerLockWatch::ServerLockWatch(int descriptor, LockKind kind, bool exclusive)
    : descriptor_(descriptor), kind_(kind), exclusive_(exclusive) {
  const KeptErrno kept;
  const std::uint64_t moves = move_count();  // each host numbers its devices in its own way
  struct statx status{};
  constexpr int flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC;
  if (syscall(SYS_statx, descriptor, "", flags, STATX_INO | STATX_TYPE, &status) != 0) return;
  if (!S_ISREG(status.stx_mode)) return;  // the kernel keeps all other locks, on any mount
  const std::uint64_t device = makedev(status.stx_dev_major, status.stx_dev_minor);
  key_ = hash_of({device, 4 * moves + (exclusive ? 2 : 0) + static_cast<std::uint64_t>(kind)});
  struct statfs type{};
  if (slot_of(key_) == key_ || syscall(SYS_fstatfs, descriptor, &type) != 0) return;
  if (type.f_type != FUSE_SUPER_MAGIC) {
    slot_of(key_) = key_;
    return;
  }
  device_ = device;
  inode_ = status.stx_ino;
  write_note(note_of(device_, inode_, pending_lock_suffix), Path().append("lock"));
}

void ServerLockWatch::finish(bool has_locked) const {
  if (device_ == 0) return;
  const KeptErrno kept;
  if (has_locked && !is_listed(descriptor_, kind_)) {
    write_note(note_of(device_, inode_, server_lock_suffix), Path().append("lock"));
  } else if (has_locked && !in_mpi_file_open) {  // where Open MPI only tries whether locks work
    slot_of(key_) = key_;
  }
  syscall(SYS_unlink, note_of(device_, inode_, pending_lock_suffix).c_str());
}

}  // namespace ferry::image
