// Finds the pages of a private mapping that are the process's own: neither untouched nor a file's.
#pragma once

#include "image/memory/ranges.h"

namespace ferry::image {

// Without PAGEMAP_SCAN, a page that has only been read looks like one that is shared with a child.
// A pre-copy leaves both out, or the destination would allocate them.
enum class Doubtful : bool { included, left_out };

// From /proc/PID/pagemap, by whichever of the two ways below the kernel has.
Result<Ranges> changed_pages(int pagemap, const Ranges& within,
                             Doubtful doubtful = Doubtful::included);

// Since Linux 6.7.
Result<Ranges> scan_changed_pages(int pagemap, Range range);

// On any kernel, at 8 bytes for each page of address space.
Result<Ranges> read_changed_pages(int pagemap, Range range);

}  // namespace ferry::image
