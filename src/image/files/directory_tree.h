// The destination's directories. All work in a directory goes through its
// descriptor, so what has been checked cannot be swapped for something else.
#pragma once

#include <sys/stat.h>

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/fd.h"
#include "image/files/file.h"
#include "image/path_text.h"

namespace ferry::image {

constexpr int links_followed_max = 40;  // as in the kernel

struct Directory {
  std::string path;
  Fd descriptor;  // opened with O_PATH
  struct stat status{};

  // Whoever owns a directory can read or swap what is in it, and anyone can create one in /tmp. An
  // error if this one, or one above it, has an owner that the process does not trust.
  Result<> trusted;

  int get() const { return descriptor.get(); }
};
using DirectoryPtr = std::shared_ptr<const Directory>;

// What a name leads to.
struct DirectoryEntry {
  Fd descriptor;  // opened with O_PATH
  struct stat status{};
};

// Does not follow a symbolic link. A missing name gives the error number ENOENT.
Result<DirectoryEntry> open_entry(const Directory& directory, const std::string& name);

std::string parent_of(const std::string& path);

struct PathOwner {
  std::string path;
  uid_t owner = 0;

  auto operator<=>(const PathOwner&) const = default;
};

class DirectoryTree {
 public:
  // Paths are resolved in the mounts of the process `pid`. Root and the user are always trusted.
  // Anybody else is trusted only with the paths in the sorted `trusted_owners`.
  DirectoryTree(int pid, std::vector<PathOwner> trusted_owners)
      : pid_(pid), trusted_owners_(std::move(trusted_owners)) {}

  // A missing directory gives the error number ENOENT.
  Result<DirectoryPtr> open(const std::string& path) {
    close_all_but_above(path);
    return open(path, 0);
  }

  // Many ranks arrive at once, so each may keep only a few directories open.
  void close_all_but_above(const std::string& path) {
    std::erase_if(opened_, [&](const auto& each) { return !path.starts_with(each.first); });
  }

  // The nearest directory above `path` that exists, if the user may safely create files in it.
  Result<DirectoryPtr> writable_ancestor(const std::string& path);

  Result<> check_owner(const std::string& path, const struct stat& status) const;

  // An error unless `path` still leads to that file.
  Result<> check_name(const std::string& path, const struct stat& status) const;

 private:
  Result<DirectoryPtr> open(const std::string& path, int links_followed);
  Result<DirectoryPtr> open_child(const Directory& parent, const std::string& path,
                                  int links_followed);

  int pid_;
  std::vector<PathOwner> trusted_owners_;
  std::map<std::string, DirectoryPtr> opened_;
};

}  // namespace ferry::image
