// Which file of the first node a file in a store is, whatever its name and contents have become.
#pragma once

#include <sys/stat.h>

#include "image/local/record.h"

namespace ferry::image::local {

// Inode numbers are used again, so the time of birth counts too. All zero for no file.
struct Identity {
  std::uint64_t inode = 0;
  Duration born{};
  std::uint32_t type = 0;

  auto operator<=>(const Identity&) const = default;
  explicit operator bool() const { return inode != 0; }
};

inline Identity identity_of(const FileState& state) {
  return {state.inode, state.born, state.mode & S_IFMT};
}

class Originals {
 public:
  // None for a store of release 0.2 that has moved more than once.
  static Result<std::optional<Originals>> read(const StoredRoot& root);

  // No file if the group has made `copy`. Without a time of birth, a file is known only under the
  // name with which it arrived.
  Identity of(const std::string& path, Identity copy) const;

 private:
  using Key = std::pair<Identity, std::uint64_t>;
  static Key key_of(const std::string& path, Identity copy);

  std::map<Key, Identity> originals_;
};

// The mount point of the root's disk on its first node. Empty for a tmpfs, and in a store of
// release 0.2.
Result<std::string> read_first_mount(const StoredRoot& root);

}  // namespace ferry::image::local
