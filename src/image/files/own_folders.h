// The folders that a process has made on its hosts' own disks.
#pragma once

#include "image/files/verdict.h"

namespace ferry::image {

// At the source.
OwnFolder describe_folder(int pid, const std::string& path, const struct stat& status);
std::vector<LeftFolder> review_left_folders(int pid, std::vector<LeftFolder> left,
                                            const std::vector<OwnFolder>& listed);

// At the destination: the folders that the process left here and has removed since. They must go,
// or it would find them again. An error for one that is not the process's alone, and so must stay.
// Processes with the scratch folder `own_scratch` do not count as other users of a folder.
Result<std::set<std::string>> find_outdated_folders(const FileList& list, Inode own_scratch,
                                                    const AcceptedLosses& accepted);

// Of list.directories, those that get their metadata and times from the source: all that the move
// creates, and those that the process made here during an earlier stay. One that the directories
// above it would shield less than at the source is left private, which is a loss.
Result<std::vector<File>> choose_directories_to_restore(const FileList& list, DirectoryTree& tree,
                                                        const MetadataPolicy& policy);

// Dropping it before finish() opens the restored directories to the user again, to be emptied.
class FolderLanding {
 public:
  FolderLanding(const FileList& list, std::set<std::string> outdated);
  FolderLanding(const FolderLanding&) = delete;
  ~FolderLanding();

  using Create = std::function<Result<DirectoryPtr>(const std::string& path)>;
  Result<> create(const Create& create_directory);
  Result<> check_names(const DirectoryTree& tree) const;

  // Once all files are in place, since a directory's mode may forbid that.
  Result<> restore(const std::vector<File>& directories, DirectoryTree& tree,
                   const MetadataPolicy& policy);

  // After the commit. Removes the outdated ones. Returns all that the process has now left on
  // other hosts.
  std::vector<LeftFolder> finish();

 private:
  void remove_outdated();

  std::vector<OwnFolder> arriving_;  // but for those that this host shares with the source
  std::vector<LeftFolder> left_;
  std::set<std::string> outdated_;
  std::vector<std::pair<File, DirectoryPtr>> unshared_;  // of those arriving
  std::vector<std::pair<File, DirectoryPtr>> restored_;
};

}  // namespace ferry::image
