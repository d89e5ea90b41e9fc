// A file that travels waits in its final directory, under a hidden name, until the commit is
// granted. Ranks that bring the same file at the same time share one copy, as they did at their
// source.
#pragma once

#include <mutex>

#include "image/files/directory_tree.h"

namespace ferry::image {

// A new hidden name. It says which host process uses it, for remove_orphaned_staged_files().
std::string staging_name();

// Removes the staged files of hosts that died together with their keepers, as in a loss of power.
void remove_orphaned_staged_files(const Directory& directory);

// Fails with EEXIST if the new name is taken.
int rename_without_replacing(int directory, const std::string& from, const std::string& to);

class StaleCopy;

// Owns the name of the copy: dropping it removes the file, unless keep() was called.
class StagedFile {
 public:
  // The caller creates the file under `hidden_name`.
  StagedFile(DirectoryPtr directory, std::string hidden_name, File source, std::string boot_id);
  StagedFile(const StagedFile&) = delete;
  ~StagedFile();

  // The complete copy of that file which another arrival has brought, if any.
  static std::shared_ptr<StagedFile> find(const Directory& directory, const File& source,
                                          const std::string& boot_id);

  // Reserves the final name for a complete copy. Returns the copy to use, which may be another
  // arrival's. An error if another arrival brings a different file.
  static Result<std::shared_ptr<StagedFile>> reserve(const std::shared_ptr<StagedFile>& own,
                                                     const struct stat& status);

  // Each arrival opens it through the mounts of its own process.
  Result<DirectoryEntry> open(const Directory& directory);

  // Puts the contents on the disk, once for all arrivals. Its mode must still allow reading.
  Result<> sync();

  // That copy can get its name back only when this file has gone, and so lasts as long.
  void replaces(std::shared_ptr<StaleCopy> copy);

  // Gives the file its final name, which must be free.
  Result<> publish();
  void keep();

  const std::string& hidden_name() const { return hidden_name_; }

 private:
  bool is_copy_of(const File& file, const std::string& boot_id) const;
  std::string present_name() const;

  const DirectoryPtr directory_;
  const std::string hidden_name_;
  const File source_;
  const std::string boot_id_;
  Inode inode_;  // set before it is shared

  std::mutex mutex_;
  std::optional<Result<>> synced_;
  std::vector<std::shared_ptr<StaleCopy>> replaced_;
  bool published_ = false;
  bool kept_ = false;  // implies published_
};

}  // namespace ferry::image
