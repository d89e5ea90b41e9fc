// What the destination does about a file that the process knows by its path.
#pragma once

#include <vector>

#include "image/files/file.h"

namespace ferry::image {

struct FileList {
  std::string boot_id;  // the source's
  std::vector<File> files;
  std::vector<LeftCopy> left_copies;
  std::vector<uid_t> owners;  // of the process's paths at the source, which it trusts already
  std::vector<OwnFolder> folders;
  std::vector<LeftFolder> left_folders;
  std::vector<Link> links;
  std::vector<File> crowded_folders;  // with too many of its files to list, let alone send
  std::vector<File> parents;          // of all else that it has written
};

// Of the files, the working directory, and all folders above them.
std::vector<uid_t> owners_of(const std::vector<File>& files, const std::string& working_directory);

// Whoever owns a path can read or swap what is in it, and anyone can lay one out in /tmp.
Result<> check_owner(const std::string& path, const FileList& list);

enum class Verdict {
  same_file,   // both hosts see it
  equal_copy,  // this host has its own, and the process only reads it
  missing,     // so it travels
  left_copy,   // it travels, and replaces what it left here earlier
};

// An error if a different file is in the way, or this one cannot be put here.
Result<Verdict> judge(const File& file, const FileList& list);

bool is_seen_here(const File& folder, const FileList& list);

// Leaves out what is in a folder that both hosts see. A running process may have replaced that
// since the list was made, and it would pass for somebody else's.
FileList without_shared_folders(FileList list);

// An error if this host does not see a link or a crowded folder, or cannot make a folder.
Result<> check_folders_and_links(const FileList& list);

// The nearest folder above `path` that exists, if the user may safely make files in it.
Result<std::string> writable_ancestor(const std::string& path, const FileList& list);

}  // namespace ferry::image
