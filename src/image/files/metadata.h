// The mode, owner and extended attributes of a file or directory.
#pragma once

#include <sys/stat.h>

#include <set>
#include <string>
#include <vector>

#include "base/loss.h"
#include "base/time.h"

namespace ferry::image {

struct ExtendedAttribute {
  std::string name;
  std::string value;

  auto operator<=>(const ExtendedAttribute&) const = default;
};

struct Metadata {
  std::uint32_t mode = 0;  // without the type
  std::uint32_t owner = 0;
  std::uint32_t group = 0;
  std::vector<ExtendedAttribute> attributes;  // ACLs and the user's own, sorted
  std::uint64_t restrictions = 0;  // STATX_ATTR_APPEND and STATX_ATTR_IMMUTABLE, from chattr
  std::string label;               // SELinux's
  std::uint32_t flags = 0;         // chattr's others, as in file_flags.h

  // Equal copies may have different labels and flags, which each host's policy gives.
  bool operator==(const Metadata& other) const {
    return mode == other.mode && owner == other.owner && group == other.group &&
           attributes == other.attributes && restrictions == other.restrictions;
  }
};

// Without the attributes.
Metadata metadata_of(const struct stat& status);
Result<Metadata> read_metadata(const std::string& path, const struct stat& status);

// Decides what happens when a copy cannot have the metadata of its original.
struct MetadataPolicy {
  const AcceptedLosses& accepted;
  std::set<std::string>& warnings;

  // A refusal if the process has written the file. Input that it only reads gets a warning.
  Result<> report(bool written, const std::string& text) const;
};

struct MetadataTarget {
  std::string path;  // where the host reaches the copy
  std::string name;  // for messages
  bool written = false;
};

// If the copy cannot get the original's group, it gives nobody more rights than the original did.
Result<> apply_metadata(const MetadataTarget& copy, const Metadata& wanted,
                        const MetadataPolicy& policy);

// Does not follow a symbolic link. Every file system that can hold a copy allows its owner to do
// this.
void set_times(const std::string& path, Duration accessed, Duration modified);

}  // namespace ferry::image
