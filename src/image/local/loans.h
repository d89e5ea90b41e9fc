// Under release 0.3, what a moved rank removed of its host's `--same-everywhere` input went into
// the store. Such a store may still wait on a disk, and has the host's only copy of those files.
#pragma once

#include "image/local/record.h"

namespace ferry::image::local {

// Gives each of those files its name back, only once. Most stores have none.
Result<> give_back(const StoredRoot& root);

}  // namespace ferry::image::local
