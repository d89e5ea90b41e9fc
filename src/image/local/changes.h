// What a group has changed in a root since its files left their first node.
#pragma once

#include "image/local/identity.h"
#include "image/local/status.h"

namespace ferry::image::local {

// What a file of a copy has beyond its FileState, whose form on the disk is fixed.
struct FileDetail {
  Identity original;  // on the first node
  std::uint32_t links = 0;
  std::uint64_t allocated_bytes = 0;
  Metadata metadata;  // only its attributes, flags and restrictions count
  // Since the last move. The ledger shows neither, so these tell a parted copy from its duplicates.
  bool was_replaced = false;
  bool has_new_rights = false;
  bool is_new = false;  // the name did not arrive with the last move
};
using FileDetails = std::map<std::string, FileDetail>;

struct Comparison {
  FileStates origin;
  // A property that the group has not changed has the original's value, even if the copy could not
  // have that. A stop file that is as it was passed on is not the group's, and is left out.
  FileStates now;
  FileDetails details;  // of `now`

  std::vector<std::string> changed_paths() const;  // removed ones too; sorted
};

// No rank may be running. An error if the store is damaged.
Result<Comparison> compare_with_origin(const StoredRoot& root, Decoys decoys = Decoys::count);

// Every entry as it left the first node.
Result<FileStates> read_origin(const StoredRoot& root);

// Of any path on this host. It reads a regular file whole. None if there is no such name.
Result<std::optional<FileState>> read_state(const std::string& path);
// The same for a descriptor with O_PATH. It reads only as many bytes as `status` has.
Result<FileState> read_state_at(int place, const Status& status, const std::string& name);

bool have_equal_contents(const FileState& one, const FileState& other);  // and equal types
bool have_equal_rights(const FileState& one, const FileState& other);    // and equal attributes
// Both of those, and the time of modification of anything but a directory.
bool is_unchanged(const FileState& before, const FileState& now);

// A file's version leaves out its owner, group, attributes and special bits, which the first move
// may change. So a store's ledger has a second line for these, unless they are those of a new file.
Version version_of_rights(const std::string& path, const FileState& state);
void add_unusual_rights(const std::string& path, const FileState& state,
                        std::vector<Version>& versions);

// And it has a line for as long as that version of a regular file has other names too.
Version version_as_link(const std::string& path, const FileState& state);

}  // namespace ferry::image::local
