// A mapping keeps the open file that it was made from, and so that file's locks from flock and
// F_OFD_SETLK. The kernel does not show which open file that is, but joins two mappings only if
// they have the same.
#pragma once

#include "image/source/frozen_tree.h"

namespace ferry::image {

// On the tracer's thread. Fills in Mapping::descriptor. An error if that cannot be found out
// for a mapping of a file that is open, since a lock may be taken at any time.
Result<> find_mapped_descriptors(FrozenTree& tree, TreeImage& image,
                                 const AcceptedLosses& accepted);

}  // namespace ferry::image
