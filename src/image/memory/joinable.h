// The kernel joins two private mappings only if their pages have one ancestry (an anon_vma), and
// mremap cannot span two mappings. So parts that mprotect, madvise or mlock may have set apart are
// rebuilt from one mapping.
#pragma once

#include "image/memory/mappings.h"

namespace ferry::image {

// Each range covers two or more adjacent mappings that may once have been one.
std::vector<Range> find_joinable(const std::vector<Mapping>& mappings);

}  // namespace ferry::image
