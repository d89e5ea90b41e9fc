// The folders that a process has made on its hosts' own disks.
#pragma once

#include "image/files/verdict.h"

namespace ferry::image {

// At the source.
OwnFolder describe_folder(int pid, const std::string& path, const struct stat& status);
std::vector<LeftFolder> review_left_folders(int pid, std::vector<LeftFolder> left,
                                            const std::vector<OwnFolder>& listed);

// At the destination, after the commit.
class FolderLanding {
 public:
  FolderLanding() = default;
  explicit FolderLanding(const FileList& list);

  // Takes away the empty ones that the process left here and has removed since, unless another
  // process here has them too. Then makes those that are missing.
  Result<> make();

  // Once the files are in them. Returns all that the process has now left on other hosts.
  std::vector<LeftFolder> finish();

 private:
  void remove_outdated();

  std::vector<OwnFolder> arriving_;
  std::vector<LeftFolder> left_;
  std::vector<File> made_;  // of those arriving
};

}  // namespace ferry::image
