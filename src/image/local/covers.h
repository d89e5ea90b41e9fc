// A mount needs a name to lie on. Where this host lacks a root and the user cannot make it, the
// ranks see a cover on the nearest directory: a read-only one with that directory's entries, and
// with the way to the root. Names that the host adds there later are not in it.
#pragma once

#include "image/local/view.h"

namespace ferry::image::local {

// None if the nearest directory is "/", cannot be listed, or has too many entries.
std::optional<std::string> find_coverable_above(const std::string& path, const Mounts& mounts);

// For the `roots` that are missing below `directory`. The cover is kept in the first one's store.
Result<std::vector<Bind>> prepare_cover(const std::string& directory,
                                        const std::vector<const StoredRoot*>& roots);

}  // namespace ferry::image::local
