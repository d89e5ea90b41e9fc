#include "image/guest/locate.h"

#include <fcntl.h>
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

}  // namespace

// Only files and directories that have a name count.
bool find_on_network(int descriptor, Path& path, struct stat& status) {
  struct stat guest{};
  return syscall(SYS_fstat, descriptor, &status) == 0 && status.st_nlink > 0 &&
         (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode)) &&
         syscall(SYS_stat, guest_mount, &guest) == 0 &&
         !is_local(descriptor, status.st_dev, guest) &&
         path.read_link(ShortPath().append("/proc/thread-self/fd/{}", descriptor).c_str()) &&
         !path.view().starts_with(scratch_mount);
}

bool find_on_network(int directory, const char* name, Path& path) {
  if (name == nullptr) return false;
  std::string_view whole = name;
  while (whole.ends_with('/')) whole.remove_suffix(1);
  const std::string_view last = whole.substr(whole.rfind('/') + 1);
  if (last.empty() || last == "." || last == "..") return false;
  path.append("{}.", whole.substr(0, whole.size() - last.size()));
  const auto parent =
      static_cast<int>(syscall(SYS_openat, directory, path.c_str(), O_PATH | O_CLOEXEC));
  if (parent < 0) return false;
  struct stat status{};
  const bool is_found = find_on_network(parent, path, status);
  syscall(SYS_close, parent);
  path.append("{}{}", path.view() == "/" ? "" : "/", last);
  return is_found;
}

}  // namespace ferry::image
