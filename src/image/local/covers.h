// A mount needs a name to lie on. Where this host lacks a root and the user cannot make it, the
// ranks see a cover on the nearest directory: a read-only one with that directory's entries, and
// with the way to the root. Names that the host adds there later are not in it.
#pragma once

#include "image/local/view.h"

namespace ferry::image::local {

// None if the nearest directory cannot be listed or has too many entries, or is a "/" that the
// kernel does not let go.
std::optional<std::string> find_coverable_above(const std::string& path, const Mounts& mounts);

// A root, or a second path to a part of one.
struct MissingPath {
  std::string path;
  const StoredRoot* root = nullptr;
};

// For what is missing below `directory`. The cover is kept in the store of the first one's root.
Result<std::vector<Bind>> prepare_cover(const std::string& directory,
                                        const std::vector<MissingPath>& missing);

}  // namespace ferry::image::local
