// After a move, and until the host's cached entries have expired, each path is revalidated before
// its first use.
#include <linux/magic.h>
#include <sys/vfs.h>

#include <ctime>
#include <new>

#include "base/kernel_time.h"
#include "image/files/revalidate.h"
#include "image/guest/descriptors_of_file.h"
#include "image/guest/kept_errno.h"
#include "image/guest/path_buffer.h"
#include "image/guest/state.h"

namespace ferry::image {
namespace {

// The files that have been revalidated on this host. Forgetting a file costs only one more request.
class Revalidated {
 public:
  bool contains(FileId id) const { return slot_of(id) == key_of(id); }
  void insert(FileId id) const { slot_of(id) = key_of(id); }

 private:
  static std::atomic<std::uint64_t>& slot_of(FileId id) {
    static std::array<std::atomic<std::uint64_t>, 8192> slots;
    return slots[hash_of(id) % slots.size()];
  }
  std::uint64_t key_of(FileId id) const { return hash_of({moves_, hash_of(id)}); }

  std::uint64_t moves_ = move_count();
};

void revalidate(int directory, const char* name) {
  const KeptErrno kept;
  // A bad address must give the caller EFAULT, and no signal.
  if (syscall(SYS_faccessat, -1, name, F_OK) != 0 && errno == EFAULT) return;
  if (*name == '\0') return;
  Revalidated done;
  using Revalidation = PathRevalidation<Revalidated>;
  static_assert(sizeof(Revalidation) <= PathBuffer::bytes);
  const PathBuffer room;
  (new (room.data()) Revalidation(directory, name, done))->run();
}

// Whether it may be a regular file of a file server.
bool is_cached_file(int directory, const char* name, struct statx& status) {
  return syscall(SYS_statx, directory, name, AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
                 STATX_TYPE | STATX_INO, &status) == 0 &&
         S_ISREG(status.stx_mode) && status.stx_dev_major == 0;
}

FileId pages_of(const struct statx& status) {
  return {hash_of(id_of(status)), 0};
}

}  // namespace

bool is_revalidating() {
  return move_count() != 0 &&
         read_clock(CLOCK_MONOTONIC) < guest_state()->ids.header.revalidate_until;
}

void revalidate_if_needed(int directory, const char* name) {
  if (is_revalidating()) revalidate(directory, name);
}

// An NFS client keeps outdated pages if any process on its host has the file open for writing, and
// they never expire. FUSE does with `kernel_cache`. So this goes on for as long as the process
// stays.
void drop_outdated_pages(int descriptor) {
  if (move_count() == 0) return;
  const KeptErrno kept;
  struct statx status{};
  if (!is_cached_file(descriptor, "", status)) return;
  const Revalidated done;
  const FileId pages = pages_of(status);
  if (done.contains(pages)) return;
  constexpr long beegfs_magic = 0x1983'0326;
  if (struct statfs kind{}; fstatfs(descriptor, &kind) == 0 &&
                            (kind.f_type == NFS_SUPER_MAGIC || kind.f_type == FUSE_SUPER_MAGIC ||
                             kind.f_type == beegfs_magic))
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  done.insert(pages);
}

void refresh_program(const char* name) {
  revalidate_if_needed(AT_FDCWD, name);
  const KeptErrno kept;
  struct statx status{};
  if (move_count() == 0 || !is_cached_file(AT_FDCWD, name, status) ||
      Revalidated().contains(pages_of(status)))
    return;
  with_descriptor_of(name, id_of(status), drop_outdated_pages);
}

// If the process moves after the path is listed as pending, the destination revalidates it.
FreshPath::FreshPath(int directory, const char* name) {
  GuestState* const state = guest_state();
  if (state == nullptr || name == nullptr) return;
  pending_ = &state->pending[std::atomic_ref(state->usage.pending_count)++ % state->pending.size()];
  *pending_ = {directory, reinterpret_cast<Address>(name)};
  revalidate_if_needed(directory, name);
}

FreshPath::~FreshPath() {
  if (pending_ != nullptr) pending_->name = 0;
}

}  // namespace ferry::image
