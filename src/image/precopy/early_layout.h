// The mappings that the destination makes while the process still runs, and what is left of them
// once the process's real layout is known.
#pragma once

#include "image/memory/mappings.h"
#include "image/memory/ranges.h"

namespace ferry::image {

// Plain memory that the process has written to.
Layout early_part_of(const Layout& layout);

// The addresses that are still mapped in the same way, so that their pages can stay.
Ranges still_mapped(const Layout& early, const Layout& layout);

}  // namespace ferry::image
