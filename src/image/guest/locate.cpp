#include "image/guest/locate.h"

#include <fcntl.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <atomic>

// System calls are made directly wherever this library has taken the C library's name.
namespace ferry::image {
namespace {

// Asking a file server for its type takes a round trip, so the last answer is cached. The key
// includes the guest's file system, because another host numbers its devices differently.
bool is_local(int descriptor, dev_t device, const struct stat& guest) {
  static std::atomic<std::uint64_t> last_networked = 0;
  const std::uint64_t key =
      device + (guest.st_dev << 20) + (static_cast<std::uint64_t>(guest.st_ctim.tv_nsec) << 34);
  if (key == last_networked) return false;
  struct statfs kind{};
  if (fstatfs(descriptor, &kind) != 0 || is_local_file_system(kind.f_type)) return true;
  last_networked = key;
  return false;
}

// Returns `none` for everything but files and directories that have a name.
Storage storage_of(int descriptor, struct stat& status) {
  struct stat guest{};
  if (syscall(SYS_stat, guest_mount, &guest) != 0 || syscall(SYS_fstat, descriptor, &status) != 0)
    return Storage::none;
  if (status.st_nlink == 0 || !(S_ISREG(status.st_mode) || S_ISDIR(status.st_mode)))
    return Storage::none;
  return is_local(descriptor, status.st_dev, guest) ? Storage::local : Storage::network;
}

}  // namespace

Storage find_path(int descriptor, Path& path, struct stat& status) {
  const Storage storage = storage_of(descriptor, status);
  const bool found =
      storage != Storage::none &&
      path.read_link(ShortPath().append("/proc/thread-self/fd/{}", descriptor).c_str());
  return found && !path.view().starts_with(scratch_mount) ? storage : Storage::none;
}

Storage find_path(int directory, const char* name, Path& path) {
  if (name == nullptr) return Storage::none;
  std::string_view whole = name;
  while (whole.ends_with('/')) whole.remove_suffix(1);
  const std::string_view last = whole.substr(whole.rfind('/') + 1);
  if (last.empty() || last == "." || last == "..") return Storage::none;
  path.append("{}.", whole.substr(0, whole.size() - last.size()));
  const auto parent =
      static_cast<int>(syscall(SYS_openat, directory, path.c_str(), O_PATH | O_CLOEXEC));
  if (parent < 0) return Storage::none;
  struct stat status{};
  const Storage storage = find_path(parent, path, status);
  syscall(SYS_close, parent);
  path.append("{}{}", path.view() == "/" ? "" : "/", last);
  return path.view() == scratch_mount ? Storage::none : storage;
}

bool is_on_network(int descriptor) {
  struct stat guest{};
  struct statx status{};
  return syscall(SYS_stat, guest_mount, &guest) == 0 &&
         syscall(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) == 0 &&
         !is_local(descriptor, makedev(status.stx_dev_major, status.stx_dev_minor), guest);
}

bool locate(int descriptor, Path& path) {
  struct stat status{};
  return find_path(descriptor, path, status) == Storage::local;
}

bool locate(int directory, const char* name, Path& path) {
  return find_path(directory, name, path) == Storage::local;
}

}  // namespace ferry::image
