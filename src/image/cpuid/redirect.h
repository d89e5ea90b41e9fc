// Replacing each site with a jump to a copy of it that calls ferry_masked_cpuid.
#pragma once

#include "image/cpuid/sites.h"

namespace ferry::image {

// The sites are in one segment with this protection, whose code nothing has run yet.
bool redirect(const std::vector<Site>& sites, int protection);

}  // namespace ferry::image
