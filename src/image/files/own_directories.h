// The directories that a process has made on its hosts' own disks.
#pragma once

#include "image/files/file_decision.h"

namespace ferry::image {

// Identifies a directory. An inode number alone is reused, and also occurs on other hosts, but
// together with the time of birth it is unique. The time is zero if the file system does not keep
// it.
Birth birth_of(const std::string& path);

// At the source.
OwnDirectory describe_directory(int pid, const std::string& path, const struct stat& status);
void mark_made_during_earlier_stays(std::vector<OwnDirectory>& listed,
                                    const std::vector<LeftDirectory>& left);
std::vector<LeftDirectory> review_left_directories(int pid, std::vector<LeftDirectory> left,
                                                   const std::vector<OwnDirectory>& listed);

// At the destination: the directories that the process left here and has removed since. They must
// be removed, or the process would find them again. It is an error if such a directory is not the
// process's alone, and so must stay. Processes with the scratch directory `own_scratch` do not
// count as other users of a directory.
Result<std::set<std::string>> find_outdated_directories(const FileList& list, Inode own_scratch,
                                                        const AcceptedLosses& accepted);

// Chooses those of list.directories that get their metadata and times from the source: all that the
// move creates, and those that the process made here during an earlier stay. A directory stays
// private if its parents protect it less than at the source. That counts as a loss. Adds to
// `exposed` the directories whose contents more users can reach than at the source.
Result<std::vector<File>> choose_directories_to_restore(const FileList& list, DirectoryTree& tree,
                                                        const MetadataPolicy& policy,
                                                        std::set<std::string>& exposed);

// For a file that travels. In an exposed directory it stays private too.
Result<Metadata> shielded_metadata(const File& file, const std::set<std::string>& exposed,
                                   const MetadataPolicy& policy);

// Restores the process's directories. If it is destroyed before finish(), it makes them writable
// again, so that they can be emptied.
class DirectoryRestorer {
 public:
  DirectoryRestorer(const FileList& list, std::set<std::string> outdated);
  DirectoryRestorer(const DirectoryRestorer&) = delete;
  ~DirectoryRestorer();

  using Create = std::function<Result<DirectoryPtr>(const std::string& path)>;
  Result<> create(const Create& create_directory);
  Result<> check_names(const DirectoryTree& tree) const;

  // Call this before restore(), because the modes that it sets may forbid the removal. An abort
  // need not undo it: the process has already removed these directories at the source.
  Result<> remove_outdated();
  const std::set<std::string>& outdated() const { return outdated_; }

  // Call this once all files are in place, because a directory's mode may forbid adding files.
  Result<> restore(const std::vector<File>& directories, DirectoryTree& tree,
                   const MetadataPolicy& policy);

  // After the commit. Returns all directories that the process has now left on other hosts.
  std::vector<LeftDirectory> finish();

 private:
  std::vector<OwnDirectory> arriving_;  // except those that this host shares with the source
  std::vector<LeftDirectory> left_;
  std::set<std::string> outdated_;
  std::vector<std::pair<File, DirectoryPtr>> unshared_;  // a subset of arriving_
  std::vector<std::pair<File, DirectoryPtr>> restored_;
};

}  // namespace ferry::image
