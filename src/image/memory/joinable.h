// The kernel joins two private mappings only if their pages have one ancestry (an anon_vma), and
// mremap cannot span two mappings. So parts that mprotect, madvise or mlock may have set apart are
// rebuilt from one mapping.
#pragma once

#include "image/memory/mappings.h"

namespace ferry::image {

// Whether the mapping with that index, which is not 0, may once have been one with that before it.
bool may_join_lower(std::span<const Mapping> mappings, std::size_t index);

// Each range covers two or more adjacent mappings that may once have been one.
std::vector<Range> find_joinable(const std::vector<Mapping>& mappings);

// Those that are rebuilt from one mapping. The layout may be an early one.
std::vector<Range> joinable_of(const Layout& layout);

}  // namespace ferry::image
