// What the destination does about a file that the process knows by its path.
#pragma once

#include <vector>

#include "image/files/directory_tree.h"
#include "image/files/served.h"

namespace ferry::image {

struct FileList {
  std::string boot_id;  // the source's
  std::vector<File> files;
  // The owners of the process's paths at the source, whom it already trusts.
  std::vector<PathOwner> owners;
  std::vector<HeldDirectory> held_directories;
  std::vector<ServedFile> served;
};

// A copy at the destination that is too large to have been compared.
struct UnverifiedCopy {
  FileIndex index = 0;
  std::uint64_t digest = 0;
};

// The destination's answer to a FileList. The process goes on with a copy of each of these files.
struct FileRequest {
  std::vector<FileIndex> wanted;           // nameless; the source must send the contents
  std::vector<FileIndex> matched;          // the destination has a copy
  std::vector<UnverifiedCopy> unverified;  // among those matched; the source must compare them
};

// The other users who own a listed file or directory, or a directory above one.
std::vector<PathOwner> owners_of(int pid, const FileList& list);

enum class FileDecision : std::uint8_t {
  same_file,        // both hosts see it
  equal_copy,       // it is carried, or this host has its own and the process only reads it
  unverified_copy,  // likewise, if the source finds the same digest
  nameless,         // it travels by itself
};

struct FileFinding {
  FileDecision decision = FileDecision::same_file;
  DirectoryEntry entry;  // what is here under the name
};

tl::unexpected<Error> different_file(const File& file);

// For a named file that is not carried. An error if this host lacks it, or has a different one.
Result<FileFinding> decide(const File& file, const FileList& list, DirectoryTree& tree);

bool is_same_file(const File& file, const std::string& source_boot_id, int descriptor,
                  const struct stat& here);
bool is_seen_here(const File& directory, const std::string& source_boot_id);

// An error if the directory is missing here, or cannot be used.
Result<DirectoryPtr> open_held_directory(const HeldDirectory& held, const FileList& list,
                                         DirectoryTree& tree);

// An error if the process is in the middle of listing a directory of which it gets a copy.
Result<> check_not_listing(const HeldDirectory& held);

}  // namespace ferry::image
