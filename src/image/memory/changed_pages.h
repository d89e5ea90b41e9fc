// Finds the pages of a private mapping that are the process's own: neither untouched nor a file's.
#pragma once

#include "image/memory/ranges.h"

namespace ferry::image {

// Without PAGEMAP_SCAN, a page that has only been read looks like a page that is shared with a
// child. A pre-copy leaves both kinds out, because the destination would otherwise allocate them.
enum class Doubtful : bool { included, left_out };

// To tell a file's page from the process's own, the kernel must read its record of each page. That
// makes the search several times slower.
enum class Backing : bool { anonymous, file };

// Reads /proc/PID/pagemap, with whichever of the two functions below the kernel supports.
Result<Ranges> changed_pages(int pagemap, const Ranges& within, Backing backing,
                             Doubtful doubtful = Doubtful::included);

// Those of the anonymous pages that the process can read without a fault.
Result<Ranges> resident_pages(int pagemap, const Ranges& pages);

// Those of the pages that are in memory, belong to no file, and are mapped more than once.
Result<Ranges> shared_anonymous_pages(int pagemap, const Ranges& pages);

// Since Linux 6.7.
Result<Ranges> scan_changed_pages(int pagemap, Range range);

// On any kernel, at 8 bytes for each page of address space.
Result<Ranges> read_changed_pages(int pagemap, Range range);

}  // namespace ferry::image
