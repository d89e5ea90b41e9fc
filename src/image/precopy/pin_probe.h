// Finds the pages of a process that nothing can write to without a fault.
//
// A device or another process writes to a page that it has pinned, past the page tables. The kernel
// lists no pins, but a fork copies a pinned page at once, and shares every other. So a page that is
// shared with a new child is not pinned. See journal/exact-tracking.md.
//
// The child runs no instruction, and is gone before the process continues. It leaves no signal, no
// usage and no used pid behind.
#pragma once

#include "image/kept.h"
#include "image/memory/ranges.h"
#include "image/trace/tracee.h"

namespace ferry::image {

// Returns those of the private, anonymous `pages` that are surely not pinned. All of the rank's
// processes must be stopped, since the end of another child would go unnoticed meanwhile.
// check_no_asynchronous_io() must have passed in the same stop. After a fork, the program's next
// write to a page that such I/O holds would give it a copy, and the data would go to the original.
Result<Ranges> find_unpinned(Tracee& stopped, const Kept& kept, const Ranges& pages);

}  // namespace ferry::image
