#include "image/keeper/callers_path.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>

namespace ferry::image::keeper {
namespace {

// With "..", any rename on the host makes the kernel ask for another attempt.
Fd resolve(int start, const std::string& name, int flags, std::uint64_t scope) {
  const unsigned last = (flags & AT_SYMLINK_NOFOLLOW) != 0 ? O_NOFOLLOW : 0;
  const open_how how{.flags = O_PATH | O_CLOEXEC | last, .resolve = scope};
  for (int attempts_left = 1000;; --attempts_left) {
    const long file = syscall(SYS_openat2, start, name.c_str(), &how, sizeof how);
    if (file >= 0 || errno != EAGAIN || attempts_left == 0) return Fd(static_cast<int>(file));
  }
}

Fd open_link(const std::string& path) {
  return Fd(open(path.c_str(), O_PATH | O_CLOEXEC));
}

bool are_one_file(int first, int second) {
  struct stat one{};
  struct stat other{};
  return fstat(first, &one) == 0 && fstat(second, &other) == 0 && one.st_dev == other.st_dev &&
         one.st_ino == other.st_ino;
}

}  // namespace

// An absolute link would start at this process's root. So a name that leaves its directory is
// followed again from the caller's root.
Fd open_as(const std::string& process, int directory, const std::string& name, int flags) {
  if (name.starts_with('/'))
    return resolve(open_link(process + "/root").get(), name, flags, RESOLVE_IN_ROOT);
  Fd start = directory < 0 ? open_link(process + "/cwd") : Fd(dup(directory));
  if (name.empty()) return (flags & AT_EMPTY_PATH) != 0 ? std::move(start) : Fd();
  if (Fd below = resolve(start.get(), name, flags, RESOLVE_BENEATH); below || errno != EXDEV)
    return below;
  std::error_code unknown;
  const std::string path =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", start.get()), unknown);
  if (!path.starts_with('/') || !are_one_file(open_as(process, -1, path, 0).get(), start.get()))
    return {};
  return open_as(process, -1, path + '/' + name, flags);
}

}  // namespace ferry::image::keeper
