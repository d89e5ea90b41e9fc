// Looks at a node's real files in one root, by their paths below it. All these calls block.
#pragma once

#include "image/files/mounts.h"
#include "image/local/changes.h"

namespace ferry::image::home {

using local::FileState;
using local::FileStates;
using local::Identity;

class RealFiles {
 public:
  static Result<RealFiles> open(const std::string& root);  // see local/guarded.h

  const std::string& root() const { return root_; }
  int top() const { return top_.get(); }
  bool is_exposed() const { return is_exposed_; }  // another user can have put it at its path
  std::uint32_t user() const { return user_; }

  // None if there is no such name. Only read() gives the digests. It asks the disk, since the page
  // cache may have what the disk has lost or never got.
  Result<std::optional<FileState>> stat(const std::string& path) const;
  Result<std::optional<FileState>> read(const std::string& path) const;
  Result<std::vector<std::string>> list(const std::string& directory) const;
  bool starts_with(const std::string& path, const FileState& earlier) const;

  local::Status status_of(const std::string& path) const;
  bool is_open(const std::string& path, local::OpenFor use) const;
  bool is_bound(const std::string& path) const;            // a mount shows this single file
  bool is_written_by_user(const std::string& path) const;  // has a descriptor for that
  bool is_restricted(const std::string& path) const;       // by chattr's `a` or `i`
  bool may_read(const std::string& path) const;
  bool may_write(const std::string& path) const;          // if need be, after a chmod
  bool is_worked_in(const std::string& directory) const;  // by some process, or one below it
  bool has_true_times() const;

  // The paths that these inodes have now. It enters only these directories and the user's own.
  std::multimap<std::uint64_t, std::string> find(const std::set<std::uint64_t>& inodes) const;

 private:
  RealFiles(std::string root, Fd top, bool is_exposed, Mounts mounts);
  Result<Fd> reach(const std::string& path) const;  // with O_PATH; empty if there is no such name

  std::string root_;
  Fd top_;
  bool is_exposed_;
  std::uint32_t user_;
  Mounts mounts_;
};

}  // namespace ferry::image::home
