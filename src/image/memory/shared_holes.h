// Shared memory that is only mapped has to be read through the mapping, and reading a hole fills
// it. So the holes are found first, and left out of the copy.
#pragma once

#include "image/memory/mappings.h"
#include "image/trace/smaps.h"
#include "image/trace/tracee.h"

namespace ferry::image {

bool is_tmpfs(int pid, std::uint64_t device);

// Whether the entry maps tmpfs, and has enough pages that may be holes to be worth the search.
bool may_have_holes(int pid, const SmapsEntry& entry);

// Searches the mappings for which may_have_holes() is true. The process must be frozen.
Result<> find_holes(Tracee& tracee, Layout& layout);

}  // namespace ferry::image
