// What the destination does about a file that the process knows by its path.
#pragma once

#include <vector>

#include "image/files/directory_tree.h"
#include "image/files/local_view.h"

namespace ferry::image {

// A file as the process found it, before it changed or removed it. See originals.h.
struct Original {
  std::string path;
  std::uint64_t size = 0;
  std::uint64_t digest = 0;
  std::uint64_t directory_device = 0;
  std::uint64_t directory_inode = 0;
};

struct FileList {
  std::string boot_id;  // the source's
  std::vector<File> files;
  std::vector<LeftCopy> left_copies;
  // The owners of the process's paths at the source, whom it already trusts.
  std::vector<PathOwner> owners;
  std::vector<OwnDirectory> own_directories;
  std::vector<LeftDirectory> left_directories;
  std::vector<Link> links;
  // Directories in which it has written too many files to list or send.
  std::vector<File> crowded_directories;
  std::vector<File> parents;  // the parents of all else that it has written
  std::vector<HeldDirectory> held_directories;
  std::vector<File> directories;  // those that a move may have to create, each after its parents
  std::vector<Original> originals;
  LocalView local;
};

// A copy at the destination that has another time, and is too large to have been compared.
struct UnverifiedCopy {
  FileIndex index = 0;
  std::uint64_t digest = 0;
};

// The destination's answer to a FileList. The process goes on with a copy of each of these files.
struct FileRequest {
  std::vector<FileIndex> wanted;              // the source must send the contents
  std::vector<FileIndex> matched;             // the destination has them
  std::vector<FileIndex> brought;             // another arrival has received them
  std::vector<UnverifiedCopy> unverified;     // among those matched; the source must compare them
  std::vector<std::uint32_t> unshared_areas;  // of LocalView::areas; the source must list them
  bool creates_names = false;     // of files or directories, which other ranks may look for
  bool needs_neighbours = false;  // as check_local_sharing() says
};

// The other users who own a listed file or directory, or a directory above one.
std::vector<PathOwner> owners_of(const FileList& list);

// All that the process has written or made on the source's own disks.
std::set<std::string> written_paths_in(const FileList& list);

// For FileList::directories.
Result<std::vector<File>> describe_directories(const FileList& list);

enum class FileDecision {
  same_file,        // both hosts see it
  equal_copy,       // this host has its own, and the process only reads it
  unverified_copy,  // likewise, if the source finds the same digest
  missing,          // this host lacks it, so it travels
  left_copy,        // it travels, and replaces the copy that it left here earlier
};

inline bool travels(FileDecision decision) {
  return decision == FileDecision::missing || decision == FileDecision::left_copy;
}

struct Finding {
  FileDecision decision = FileDecision::missing;
  DirectoryEntry entry;  // what is here under the name
};

tl::unexpected<Error> different_file(const File& file);

// An error if a different file is in the way.
Result<Finding> decide_by_name(const File& file, const FileList& list, DirectoryTree& tree);

// Also an error if the file must travel and cannot be put here.
Result<Finding> decide(const File& file, const FileList& list, DirectoryTree& tree);

bool is_same_file(const File& file, const FileList& list, int descriptor, const struct stat& here);
bool is_seen_here(const File& directory, const FileList& list);

// Leaves out the files in directories that both hosts see. A running process may have replaced such
// a file since the list was made, and the new file would be mistaken for another process's file.
FileList without_shared_directories(FileList list);

// An error if this host does not see a hard link or a crowded directory, or cannot make a
// directory.
Result<> check_directories_and_links(const FileList& list, DirectoryTree& tree);

// For a symbolic link that travels. An error if it would lead to nothing here.
Result<> check_link_target(const File& link, const FileList& list, const AcceptedLosses& accepted);

// An error if a held directory is missing and will not be created, or cannot be used. Ignores the
// scratch directory.
Result<> check_held_directories(const FileList& list, DirectoryTree& tree);
Result<> check_held_directory(const HeldDirectory& held, const FileList& list,
                              const Directory& here);

}  // namespace ferry::image
