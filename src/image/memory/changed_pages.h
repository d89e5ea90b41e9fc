// Finds the pages of a private mapping that are the process's own: neither untouched nor a file's.
#pragma once

#include "image/trace/remote_memory.h"

namespace ferry::image {

// Each looks at the front of `rest`, in /proc/PID/pagemap, and shortens it by as much.

// Since Linux 6.7. Skips empty address space at no cost.
Result<std::vector<Range>> scan_changed_pages(int pagemap, Range& rest);

// On any kernel, at 8 bytes for each page of address space.
Result<std::vector<Range>> read_changed_pages(int pagemap, Range& rest);

// Extends the last run if it can.
void append_page(std::vector<Range>& runs, Address page);

}  // namespace ferry::image
