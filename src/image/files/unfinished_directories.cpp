#include "image/files/unfinished_directories.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "base/kernel_time.h"
#include "image/files/staged_file.h"

namespace ferry::image {
namespace {

const Duration process_start = unix_time();

bool is_unfinished(const struct stat& status) {
  return S_ISDIR(status.st_mode) && (status.st_mode & (ACCESSPERMS | S_ISVTX)) == unfinished_mode &&
         status.st_uid == geteuid();
}

}  // namespace

void finish_directory(int descriptor) {
  if (struct stat status{}; fstat(descriptor, &status) == 0 && is_unfinished(status))
    chmod(path_to(descriptor).c_str(), status.st_mode & (S_IRWXU | S_ISGID));
}

bool remove_if_unfinished(const std::string& path, const struct stat& status) {
  if (!is_unfinished(status) || to_duration(status.st_mtim) >= process_start) return false;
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
