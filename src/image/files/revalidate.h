// Refreshes a network file system's cache of a path. An NFS client answers from its cache for up to
// a minute: which file a name leads to, that a name is missing, a file's size. After a move, that
// cache may be older than what the process has seen. Fetching the attributes of each directory on a
// path, from the top, drops its outdated names. FUSE keeps each name until its own timeout ends, so
// on FUSE each name is looked up again.
//
// Both the hosts and the preloaded library use this. So it allocates nothing, and makes its system
// calls directly.
#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstring>
#include <string_view>
#include <utility>

#include "image/files/file_id.h"

namespace ferry::image {

// `Done` is a set of FileId with contains() and insert(): the files and names that need no second
// request.
template <class Done>
class PathRevalidation {
 public:
  // As in openat.
  PathRevalidation(int directory, const char* name, Done& done)
      : directory_(directory), size_(strnlen(name, PATH_MAX - 1)), done_(done) {
    std::memcpy(path_.data(), name, size_);
  }

  // Stops at the first name that is missing, or is no directory.
  void run() {
    revalidate(path_[0] == '/' ? "/" : "", AT_EMPTY_PATH);
    for (int links = 0; links < links_max && (start_ += std::strspn(here(), "/")) < size_;) {
      const std::size_t end = start_ + std::strcspn(here(), "/");
      const char separator = std::exchange(path_[end], '\0');
      look_up_anew(here());
      const mode_t mode = revalidate(path_.data(), separator == '\0' ? AT_NO_AUTOMOUNT : 0);
      path_[end] = separator;
      if (S_ISLNK(mode) ? !expand_link(end) : !S_ISDIR(mode)) return;
      S_ISLNK(mode) ? ++links : start_ = end;
    }
  }

 private:
  static constexpr int links_max = 40;

  char* here() { return &path_[start_]; }

  // The kernel asks a FUSE server about a name that is to be created, whatever it has cached.
  // Creating a hard link to the root directory causes that request, and then always fails. No other
  // call does this without needing permissions.
  void look_up_anew(std::string_view name) {
    const FileId entry{hash_of(parent_), std::hash<std::string_view>()(name)};
    const bool on_block_device = major(parent_.device) != 0;
    if (on_block_device || done_.contains(entry)) return;
    syscall(SYS_linkat, AT_FDCWD, "/", directory_, path_.data(), 0);
    done_.insert(entry);
  }

  // Returns the file's mode, or zero.
  mode_t revalidate(const char* name, int flags) {
    struct statx status{};
    const auto fetch = [&](int sync) {
      return syscall(SYS_statx, directory_, name, flags | sync | AT_SYMLINK_NOFOLLOW,
                     STATX_TYPE | STATX_INO | STATX_SIZE, &status) == 0;
    };
    if (!fetch(AT_STATX_DONT_SYNC) || !done_.contains(id_of(status))) {
      if (!fetch(AT_STATX_FORCE_SYNC)) return 0;
      done_.insert(id_of(status));
    }
    if (S_ISDIR(status.stx_mode)) parent_ = id_of(status);
    return status.stx_mode;
  }

  // Replaces the name that lies between `start_` and `end` by the link's target.
  bool expand_link(std::size_t end) {
    const std::size_t rest_size = size_ - end + 1;
    char* const rest = path_.data() + path_.size() - rest_size;
    if (rest <= &path_[end]) return false;
    std::memmove(rest, &path_[end], rest_size);
    path_[end] = '\0';
    const long size = syscall(SYS_readlinkat, directory_, path_.data(), here(), rest - here());
    if (size <= 0 || size == rest - here()) return false;
    if (*here() == '/') {
      std::memmove(path_.data(), &path_[std::exchange(start_, 0)], size);
      revalidate("/", 0);
    }
    std::memmove(here() + size, rest, rest_size);
    size_ = start_ + size + rest_size - 1;
    return true;
  }

  int directory_;
  std::array<char, PATH_MAX> path_{};  // with a zero at `size_`
  std::size_t size_;
  std::size_t start_ = 0;  // all before it is revalidated, and free of symbolic links
  FileId parent_;          // the directory that has the name at `start_`
  Done& done_;
};

}  // namespace ferry::image
