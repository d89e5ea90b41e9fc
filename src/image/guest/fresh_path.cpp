// After a move, and until the host's cached entries have expired, each path is revalidated before
// its first use.
#include <elf.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <ctime>
#include <new>

#include "base/kernel_time.h"
#include "base/timeouts/image.h"
#include "image/files/revalidate.h"
#include "image/guest/descriptors_of_file.h"
#include "image/guest/kept_errno.h"
#include "image/guest/path_buffer.h"
#include "image/guest/search_path.h"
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

// To close another descriptor of the file would end the process's POSIX locks on it.
void with_descriptor_of(const char* name, FileId id, const auto& use) {
  int known = -1;
  for_each_descriptor_of(id, [&](int descriptor) { known = descriptor; });
  if (known >= 0) return use(known);
  const long file = syscall(SYS_openat, AT_FDCWD, name, O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (file < 0) return;
  use(static_cast<int>(file));
  syscall(SYS_close, file);
}

bool is_static_program(int file) {
  Elf64_Ehdr header{};
  Elf64_Phdr part{};
  syscall(SYS_pread64, file, &header, sizeof header, 0L);
  if (std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0) return false;
  for (unsigned i = 0; i < header.e_phnum && part.p_type != PT_INTERP; ++i)
    syscall(SYS_pread64, file, &part, sizeof part, header.e_phoff + i * sizeof part);
  return part.p_type != PT_INTERP;
}

bool is_revalidating() {
  return move_count() != 0 &&
         read_clock(CLOCK_MONOTONIC) < guest_state()->ids.header.revalidate_until;
}

}  // namespace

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
  if (struct statfs kind{}; fstatfs(descriptor, &kind) == 0 &&
                            (kind.f_type == NFS_SUPER_MAGIC || kind.f_type == FUSE_SUPER_MAGIC))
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

// A static program revalidates nothing, so it starts only once the old cache has expired.
void before_exec(const char* name) {
  refresh_program(name);
  const KeptErrno kept;
  bool is_static = false;
  if (struct stat status{}; is_revalidating() && syscall(SYS_access, old_cache_path, F_OK) == 0 &&
                            syscall(SYS_stat, name, &status) == 0 && S_ISREG(status.st_mode))
    with_descriptor_of(name, id_of(status), [&](int file) { is_static = is_static_program(file); });
  const timespec pause = to_timespec(timeouts::attribute_cache_margin);
  while (is_static && is_revalidating()) syscall(SYS_nanosleep, &pause, nullptr);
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
