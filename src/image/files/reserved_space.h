// What fallocate() has reserved looks like a hole, but a write to it must not fail.
#pragma once

#include <vector>

#include "image/files/contents.h"

namespace ferry::image {

// It may lie beyond the file's end. Where the file system does not tell, this is the whole file if
// that has more blocks than data, and otherwise nothing.
std::vector<Extent> reserved_extents(int descriptor);

// Fails if reserved_extents() could miss some of that space.
Result<> check_reserved_space(int descriptor, const std::string& name,
                              const AcceptedLosses& accepted);

}  // namespace ferry::image
