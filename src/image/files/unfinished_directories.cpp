#include "image/files/unfinished_directories.h"

#include <fcntl.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <filesystem>

#include "base/kernel_time.h"
#include "image/files/staged_file.h"

namespace ferry::image {
namespace {

const Duration process_start = unix_time();

constexpr const char* unfinished_attribute = "user.ferry-unfinished";

}  // namespace

void mark_unfinished(const std::string& path) {
  if (!is_networked(path)) lsetxattr(path.c_str(), unfinished_attribute, "", 0, 0);
}

void finish_directory(int descriptor) {
  removexattr(path_to(descriptor).c_str(), unfinished_attribute);
}

// Most directories are ruled out with no call, which might go to a file server.
bool remove_if_unfinished(const std::string& path, const struct stat& status) {
  if (!S_ISDIR(status.st_mode) || (status.st_mode & ACCESSPERMS) != S_IRWXU ||
      status.st_uid != geteuid() || to_duration(status.st_mtim) >= process_start ||
      lgetxattr(path.c_str(), unfinished_attribute, nullptr, 0) < 0)
    return false;
  Result<Fd> opened = open_file(path, O_PATH | O_DIRECTORY | O_NOFOLLOW);
  if (!opened || is_networked(opened->get())) return false;
  remove_orphaned_staged_files({path, std::move(*opened), status});
  std::error_code error;
  std::filesystem::directory_iterator entry(path, error);
  for (struct stat inner{}; !error && entry != decltype(entry)(); entry.increment(error)) {
    if (lstat(entry->path().c_str(), &inner) == 0) remove_if_unfinished(entry->path(), inner);
  }
  return rmdir(path.c_str()) == 0 || errno == ENOENT;
}

}  // namespace ferry::image
