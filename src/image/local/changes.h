// What a group has changed in a root since its files left their first node.
#pragma once

#include "image/local/record.h"

namespace ferry::image::local {

struct Change {
  std::string path;                 // below the root
  std::optional<FileState> origin;  // at the first node, when it left; none if the name is new
  std::optional<FileState> now;     // in the copy; none if the name is gone
};

// Sorted by path, so a directory comes before its entries. A directory counts as changed only by
// its mode, owner or attributes. A stop file that is as it was passed on is not the group's. No
// rank may be running. An error if the store is damaged.
Result<std::vector<Change>> list_changes(const StoredRoot& root);

// Every entry as it left the first node.
Result<FileStates> read_origin(const StoredRoot& root);

// Of any path on this host. It reads a regular file whole. None if there is no such name.
Result<std::optional<FileState>> read_state(const std::string& path);

// Whether two files are equal in all that a copy keeps.
bool is_equal_copy(const FileState& one, const FileState& other);

}  // namespace ferry::image::local
