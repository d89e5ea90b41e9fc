// The folders that a process has made on its hosts' own disks.
#pragma once

#include "image/files/verdict.h"

namespace ferry::image {

// At the source.
OwnFolder describe_folder(int pid, const std::string& path, const struct stat& status);
std::vector<LeftFolder> review_left_folders(int pid, std::vector<LeftFolder> left,
                                            const std::vector<OwnFolder>& listed);

// At the destination.
class FolderLanding {
 public:
  explicit FolderLanding(const FileList& list);

  using Create = std::function<Result<DirectoryPtr>(const std::string& path)>;
  Result<> create(const Create& create_directory);
  Result<> check_names(const DirectoryTree& tree) const;

  // After the commit. Takes away the empty ones that the process left here and has removed since,
  // unless another process here has them too. Returns all that it has now left on other hosts.
  std::vector<LeftFolder> finish();

 private:
  void remove_outdated();

  std::vector<OwnFolder> arriving_;
  std::vector<LeftFolder> left_;
  std::vector<std::pair<File, DirectoryPtr>> unshared_;  // of those arriving
};

}  // namespace ferry::image
