// The last check of a rebuilt address space: what the destination's kernel says of it must be what
// the source's said of the frozen process. vm_flags.cpp lists the flags that may differ. Besides,
// neighbouring mappings may have joined, and names and inode numbers are the destination's.
#pragma once

#include <set>

#include "base/loss.h"
#include "image/memory/mappings.h"

namespace ferry::image {

using Warnings = std::set<std::string>;

// `vdso` is where the process's first vDSO was, and where a gateway may now be.
Result<Warnings> compare_mappings(const Layout& frozen, std::string_view rebuilt_smaps, Range vdso,
                                  const AcceptedLosses& accepted);

}  // namespace ferry::image
