// Preloaded into the program: the C library's stat functions, with virtual device and inode
// numbers.
#include "image/guest/stat_calls.h"

#include <gnu/libc-version.h>

#include <cstring>
#include <utility>

#include "base/hidden_rdma_devices.h"
#include "image/guest/next.h"
#include "image/guest/owner_calls.h"
#include "image/guest/parents_device.h"
#include "image/guest/process_calls.h"
#include "image/guest/state.h"

using namespace ferry::image;
using ferry::Duration;
using ferry::to_timespec;

namespace {

void set_id(struct stat& status, FileId id) {
  status.st_dev = id.device;
  status.st_ino = id.inode;
}

void set_id(struct statx& status, FileId id) {
  status.stx_dev_major = major(id.device);
  status.stx_dev_minor = minor(id.device);
  status.stx_ino = id.inode;
}

void set_times(struct stat& status, FileTimes times) {
  status.st_ctim = to_timespec(times.changed);
}

void set_times(struct statx& status, FileTimes times) {
  const auto stamp = [](Duration time) {
    return statx_timestamp{to_timespec(time).tv_sec,
                           static_cast<std::uint32_t>(to_timespec(time).tv_nsec)};
  };
  status.stx_ctime = stamp(times.changed);
  if (times.born != Duration()) status.stx_btime = stamp(times.born);
}

mode_t mode_of(const struct stat& status) {
  return status.st_mode;
}

mode_t mode_of(const struct statx& status) {
  return status.stx_mode;
}

void set_owners(struct stat& status, const Location& location) {
  correct_owners(location, id_of(status), times_of(status).changed, status.st_uid, status.st_gid);
}

void set_owners(struct statx& status, const Location& location) {
  correct_owners(location, id_of(status), times_of(status).changed, status.stx_uid, status.stx_gid);
}

// On x86-64 these are one type under two names.
struct stat* plain(struct stat64* status) {
  static_assert(sizeof(struct stat) == sizeof(struct stat64));
  return reinterpret_cast<struct stat*>(status);
}

struct stat* plain(struct stat* status) {
  return status;
}

Location location_at(int directory, const char* name, int flags) {
  return {directory, name, (flags & AT_SYMLINK_NOFOLLOW) == 0};
}

int describe_process(ProcessOwner owner, struct stat* status) {
  const int result = stat(own_process_directory, status);
  status->st_uid = owner.user;
  status->st_gid = owner.group;
  return result;
}

int describe_process(ProcessOwner owner, struct statx* status) {
  const int result = statx(AT_FDCWD, own_process_directory, 0, STATX_BASIC_STATS, status);
  status->stx_uid = owner.user;
  status->stx_gid = owner.group;
  return result;
}

template <class Status>
void translate(const Location& location, Status& status) {
  set_owners(status, location);
  const FileTimes times = to_virtual(times_of(status), id_of(status), S_ISDIR(mode_of(status)));
  if (times != times_of(status)) set_times(status, times);
  set_id(status, to_virtual_at(location, id_of(status)));
  record_seen(id_of(status), mode_of(status), location);
}

// Repeats the call if the process has moved meanwhile, because the answer is then from another
// host.
template <class Status, class Ask>
int translated(const Location& location, Status* status, Ask ask) {
  if (ferry::is_hidden_rdma_device(location.name)) return errno = ENOENT, -1;
  const FreshPath fresh(location.directory, location.name);
  for (;;) {
    const std::uint64_t moves = move_count();
    const void* const outer = std::exchange(status_of_wrapper, status);
    const int result = ask();
    status_of_wrapper = outer;
    if (const auto owner =
            result != 0 ? owner_of_other_process(location.name, location.directory) : std::nullopt)
      return describe_process(*owner, status);
    if (result == 0) translate(location, *status);
    if (move_count() == moves) return result;
  }
}

}  // namespace

void ferry::image::show_as_known(const Location& location, struct stat& status) {
  translate(location, status);
}

void ferry::image::show_as_known(const Location& location, struct statx& status) {
  translate(location, status);
}

// Programs built before glibc 2.33 call the __xstat variants, whose first argument is always the
// same. Such a C library has no others.
#define FERRY_NEXT_STAT(name, older, ...)                                             \
  (strverscmp(gnu_get_libc_version(), "2.33") < 0 ? FERRY_NEXT(older)(1, __VA_ARGS__) \
                                                  : FERRY_NEXT(name)(__VA_ARGS__))

#define FERRY_STAT_CALLS(size)                                                                     \
  int __xstat##size(int, const char*, struct stat##size*) noexcept;                                \
  int __lxstat##size(int, const char*, struct stat##size*) noexcept;                               \
  int __fxstat##size(int, int, struct stat##size*) noexcept;                                       \
  int __fxstatat##size(int, int, const char*, struct stat##size*, int) noexcept;                   \
  int stat##size(const char* name, struct stat##size* status) noexcept {                           \
    return translated(location_at(AT_FDCWD, name, 0), plain(status),                               \
                      [&] { return FERRY_NEXT_STAT(stat##size, __xstat##size, name, status); });   \
  }                                                                                                \
  int lstat##size(const char* name, struct stat##size* status) noexcept {                          \
    return translated(location_at(AT_FDCWD, name, AT_SYMLINK_NOFOLLOW), plain(status),             \
                      [&] { return FERRY_NEXT_STAT(lstat##size, __lxstat##size, name, status); }); \
  }                                                                                                \
  int fstat##size(int file, struct stat##size* status) noexcept {                                  \
    return translated({file}, plain(status),                                                       \
                      [&] { return FERRY_NEXT_STAT(fstat##size, __fxstat##size, file, status); }); \
  }                                                                                                \
  int fstatat##size(int directory, const char* name, struct stat##size* status,                    \
                    int flags) noexcept {                                                          \
    return translated(location_at(directory, name, flags), plain(status), [&] {                    \
      return FERRY_NEXT_STAT(fstatat##size, __fxstatat##size, directory, name, status, flags);     \
    });                                                                                            \
  }                                                                                                \
  int __xstat##size(int, const char* name, struct stat##size* status) noexcept {                   \
    return stat##size(name, status);                                                               \
  }                                                                                                \
  int __lxstat##size(int, const char* name, struct stat##size* status) noexcept {                  \
    return lstat##size(name, status);                                                              \
  }                                                                                                \
  int __fxstat##size(int, int file, struct stat##size* status) noexcept {                          \
    return fstat##size(file, status);                                                              \
  }                                                                                                \
  int __fxstatat##size(int, int directory, const char* name, struct stat##size* status,            \
                       int flags) noexcept {                                                       \
    return fstatat##size(directory, name, status, flags);                                          \
  }

#pragma GCC visibility push(default)
extern "C" {

FERRY_STAT_CALLS()
FERRY_STAT_CALLS(64)

int statx(int directory, const char* name, int flags, unsigned mask,
          struct statx* status) noexcept {
  return translated(location_at(directory, name, flags), status,
                    [&] { return FERRY_NEXT(statx)(directory, name, flags, mask, status); });
}
}
#pragma GCC visibility pop
