// The copy that a file leaves behind when it travels. The copy is renamed, so that nobody takes it
// for the real file, and goes out of the process's directories if their file system has room above
// them. It is removed only when its process returns: until then it is all that would remain of the
// file if the new host died.
#pragma once

#include "image/files/directory_tree.h"

namespace ferry::image {

// The path that the copy gets if it stays in its directory. Elsewhere it has the same last name.
std::string stale_path(const LeftCopy& copy);

bool is_stale_name(std::string_view name);

// At the source, after the commit: gives these copies their stale names, unless they have changed.
// The new names are on the disk when it returns. Returns an error for each copy that could not be
// renamed.
std::vector<Error> rename_left_copies(const std::vector<LeftCopy>& copies);

// Then removes the directories that the process has made. One that still holds anything, or is in
// use, stays.
void remove_left_directories(const std::vector<LeftCopy>& directories);

// As unlinkat, but also from a directory that the user has made read-only. That keeps its mode.
void remove_even_from_read_only(const std::string& path, int flags);

// At a destination: a copy that the process left here earlier, and has since replaced or removed.
// Dropping it undoes hide(), unless remove() was called.
class StaleCopy {
 public:
  // Nothing unless the copy is here under its stale name, or unchanged under its own.
  static Result<std::unique_ptr<StaleCopy>> find(DirectoryTree& tree, const LeftCopy& copy);

  // `directory` has the copy now.
  StaleCopy(DirectoryPtr directory, LeftCopy copy)
      : directory_(std::move(directory)), copy_(std::move(copy)) {}
  StaleCopy(const StaleCopy&) = delete;
  ~StaleCopy();

  // Renames the copy, so that its original name is free.
  Result<> hide();

  const std::string& directory() const { return directory_->path; }

  // After hide(). Returns the copy if it is still here, under its stale name.
  std::optional<LeftCopy> remove();

 private:
  DirectoryPtr directory_;
  LeftCopy copy_;
  bool renamed_ = false;  // by hide(), and not yet removed
};

}  // namespace ferry::image
