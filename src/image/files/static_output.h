// A static program leaves no note of what it writes. For a rank that still runs, the comparison of
// its directories finds that. This is for one that has ended.
#pragma once

#include "base/fd.h"
#include "image/files/file.h"

namespace ferry::image {

// The files in the rank's local directories that have changed since it first started such a
// program. `notes` is from hold_notes().
Result<std::vector<File>> find_static_output(const Fd& notes);

}  // namespace ferry::image
