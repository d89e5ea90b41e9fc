// Preloaded into the program: scandir, ftw and nftw. The C library's own list and stat by calls
// that no wrapper sees. These use the wrappers, so they keep ids and the order of listings, and a
// process can move in the middle of a walk.
#include <dirent.h>
#include <fcntl.h>
#include <ftw.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <set>
#include <string>
#include <vector>

#include "image/guest/kept_errno.h"

namespace {

// On x86-64 the types and functions with and without "64" are the same.
using Status = struct stat;
static_assert(sizeof(Status) == sizeof(struct stat64) && sizeof(dirent) == sizeof(dirent64));

DIR* open_listing(int directory, const char* name) {
  const int opened = openat(directory, name, O_RDONLY | O_DIRECTORY | O_NONBLOCK | O_CLOEXEC);
  return opened < 0 ? nullptr : fdopendir(opened);
}

// Closes the listing. After a failure, errno says why.
bool read_whole(DIR* listing, const auto& take) {
  const int earlier = errno;
  for (const dirent* entry = nullptr; errno = 0, (entry = readdir(listing)) != nullptr;) {
    if (!take(entry)) break;
  }
  const int error = errno;
  closedir(listing);
  errno = error != 0 ? error : earlier;
  return error == 0;
}

// `Visit` is called as nftw's callback is.
template <class Visit>
class Walk {
 public:
  Walk(Visit visit, int descriptors, int flags)
      : visit_(visit), descriptors_(descriptors), flags_(flags) {}

  int run(const char* root) {
    for (path_ = root; path_.size() > 1 && path_.ends_with('/');) path_.pop_back();
    const std::size_t base = path_.rfind('/') + 1;
    if (!has(FTW_CHDIR)) return without(FTW_SKIP_SIBLINGS, enter({}, 0));
    const int start = open(".", O_PATH | O_CLOEXEC);
    if (start < 0) return -1;
    const bool is_there = base == 0 || chdir(path_.substr(0, base).c_str()) == 0;
    const int result = is_there ? enter({AT_FDCWD, path_ == "/" ? 0 : base}, 0) : -1;
    return leave_for(start) ? without(FTW_SKIP_SIBLINGS, result) : -1;
  }

 private:
  // The present file is at the part of `path_` from `offset` on, below `directory`.
  struct Anchor {
    int directory = AT_FDCWD;
    std::size_t offset = 0;
  };

  bool has(int flag) const { return (flags_ & flag) != 0; }
  int without(int action, int result) const {
    return has(FTW_ACTIONRETVAL) && result == action ? 0 : result;
  }
  int report(const Status& status, int kind, int level) {
    FTW place{static_cast<int>(path_.rfind('/') + 1), level};
    return visit_(path_.c_str(), &status, kind, &place);
  }
  static bool leave_for(int directory) {
    const ferry::image::KeptErrno kept;
    const bool has_left = fchdir(directory) == 0;
    return close(directory) == 0 && has_left;
  }

  int enter(Anchor at, int level) {
    Status status{};
    const auto look = [&](int how) {
      return fstatat(at.directory, &path_[at.offset], &status, how);
    };
    int kind = FTW_NS;
    if (look(has(FTW_PHYS) ? AT_SYMLINK_NOFOLLOW : 0) == 0) {
      kind = S_ISDIR(status.st_mode) ? FTW_D : S_ISLNK(status.st_mode) ? FTW_SL : FTW_F;
    } else if (errno != ENOENT && (errno != EACCES || level == 0)) {
      return -1;
    } else if (!has(FTW_PHYS) && look(AT_SYMLINK_NOFOLLOW) == 0 && S_ISLNK(status.st_mode)) {
      kind = FTW_SLN;
    }
    if (level == 0 && kind == FTW_NS) return -1;
    if (level == 0) device_ = status.st_dev;
    if (kind != FTW_NS && has(FTW_MOUNT) && status.st_dev != device_) return 0;
    if (kind != FTW_D) return without(FTW_SKIP_SUBTREE, report(status, kind, level));
    if (!has(FTW_PHYS) && !seen_.emplace(status.st_dev, status.st_ino).second) return 0;
    return without(FTW_SKIP_SUBTREE, walk_directory(at, status, level));
  }

  int walk_directory(Anchor at, const Status& status, int level) {
    DIR* const listing = open_listing(at.directory, &path_[at.offset]);
    if (listing == nullptr) return errno == EACCES ? report(status, FTW_DNR, level) : -1;
    int result = has(FTW_DEPTH) ? 0 : report(status, FTW_D, level);
    if (result != 0) return closedir(listing), result;
    // With FTW_CHDIR this is the way back, which is ".." unless a link has led here.
    const bool holds = level + 1 < descriptors_ || (has(FTW_CHDIR) && !has(FTW_PHYS));
    const int from = has(FTW_CHDIR) ? AT_FDCWD : dirfd(listing);
    const int held = holds ? openat(from, ".", O_PATH | O_CLOEXEC) : -1;
    if (has(FTW_CHDIR)) result = fchdir(dirfd(listing));
    std::vector<std::string> names;
    if (!read_whole(listing,
                    [&](const dirent* it) { return names.emplace_back(it->d_name), true; }))
      result = -1;
    const std::string own = path_;
    const std::string prefix = own.ends_with('/') ? own : own + '/';
    if (has(FTW_CHDIR) || held >= 0) at = {has(FTW_CHDIR) ? AT_FDCWD : held, prefix.size()};
    for (auto name = names.begin(); result == 0 && name != names.end(); ++name) {
      path_ = prefix + *name;
      if (*name != "." && *name != "..") result = enter(at, level + 1);
    }
    path_ = own;
    result = without(FTW_SKIP_SIBLINGS, result);
    if (result == 0 && has(FTW_DEPTH)) result = report(status, FTW_DP, level);
    if (has(FTW_CHDIR)) return (held >= 0 ? leave_for(held) : chdir("..") == 0) ? result : -1;
    if (held >= 0) close(held);
    return result;
  }

  Visit visit_;
  int descriptors_;
  int flags_;
  std::string path_;
  dev_t device_ = 0;
  std::set<std::pair<dev_t, ino_t>> seen_;
};

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

int nftw(const char* root, __nftw_func_t visit, int descriptors, int flags) {
  if (flags < 0 || flags >= 2 * FTW_ACTIONRETVAL) return errno = EINVAL, -1;
  return Walk(visit, descriptors, flags).run(root);
}

int ftw(const char* root, __ftw_func_t visit, int descriptors) {
  const auto plainly = [visit](const char* path, const Status* status, int kind, FTW*) {
    return visit(path, status, kind == FTW_SLN ? FTW_NS : kind);
  };
  return Walk(plainly, descriptors, 0).run(root);
}

int scandirat(int directory, const char* name, dirent*** entries, int (*filter)(const dirent*),
              int (*order)(const dirent**, const dirent**)) {
  std::vector<void*> kept;
  const auto keep = [&](const dirent* entry) {
    if (filter != nullptr && filter(entry) == 0) return true;
    void* const copy = kept.emplace_back(std::malloc(entry->d_reclen));
    return copy != nullptr && std::memcpy(copy, entry, entry->d_reclen) != nullptr;
  };
  DIR* const listing = open_listing(directory, name);
  const bool is_read = listing != nullptr && read_whole(listing, keep);
  if (is_read && kept.empty()) return *entries = nullptr, 0;
  void* const all = is_read ? std::calloc(kept.size(), sizeof(void*)) : nullptr;
  if (all == nullptr) return std::ranges::for_each(kept, std::free), -1;
  std::ranges::copy(kept, static_cast<void**>(all));
  if (order != nullptr)
    std::qsort(all, kept.size(), sizeof(void*), reinterpret_cast<comparison_fn_t>(order));
  *entries = static_cast<dirent**>(all);
  return static_cast<int>(kept.size());
}

int scandir(const char* name, dirent*** entries, int (*filter)(const dirent*),
            int (*order)(const dirent**, const dirent**)) {
  return scandirat(AT_FDCWD, name, entries, filter, order);
}

#ifndef __clang__
#pragma GCC diagnostic ignored "-Wattribute-alias"
#endif
[[gnu::alias("nftw")]] decltype(nftw64) nftw64;
[[gnu::alias("ftw")]] decltype(ftw64) ftw64;
[[gnu::alias("scandirat")]] decltype(scandirat64) scandirat64;
[[gnu::alias("scandir")]] decltype(scandir64) scandir64;
}
#pragma GCC visibility pop
