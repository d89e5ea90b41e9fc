#include "image/keeper/old_pages.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <filesystem>
#include <set>
#include <utility>

#include "base/fd.h"
#include "image/files/file_id.h"
#include "image/keeper/node_processes.h"

namespace ferry::image::keeper {
namespace {

// A descriptor's link has the mode of its open. This asks no server.
std::optional<FileId> written_file_without_disk(const char* link) {
  struct stat opened{};
  struct statx file{};
  if (lstat(link, &opened) != 0 || (opened.st_mode & S_IWUSR) == 0 ||
      statx(AT_FDCWD, link, AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &file) != 0 ||
      !S_ISREG(file.stx_mode) || file.stx_dev_major != 0)
    return std::nullopt;
  return id_of(file);
}

void drop_pages_if_served(const char* link) {
  struct statfs kind{};
  if (statfs(link, &kind) != 0 ||
      (kind.f_type != NFS_SUPER_MAGIC && kind.f_type != FUSE_SUPER_MAGIC))
    return;
  if (const Result<Fd> file = open_file(link, O_RDONLY | O_NONBLOCK))
    posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
}

}  // namespace

void drop_pages_kept_by_writers() {
  static bool is_done = false;
  if (std::exchange(is_done, true)) return;
  std::set<FileId> seen;
  for (const int pid : list_pids()) {
    std::error_code error;
    std::filesystem::directory_iterator link(fmt::format("/proc/{}/fd", pid), error);
    for (; !error && link != decltype(link)(); link.increment(error)) {
      const std::optional<FileId> file = written_file_without_disk(link->path().c_str());
      if (file && seen.insert(*file).second) drop_pages_if_served(link->path().c_str());
    }
  }
}

}  // namespace ferry::image::keeper
