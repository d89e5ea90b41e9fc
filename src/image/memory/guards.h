// Guard pages from MADV_GUARD_INSTALL. They exist only in the page tables, and do not split a
// mapping.
#pragma once

#include "image/memory/mappings.h"
#include "image/trace/calls.h"

namespace ferry::image {

// The headers of older systems lack these.
constexpr int guard_install = 102;
constexpr long mseal_call = 462;

// Searches the mappings that may have guards. If the program is known to have installed some and
// the kernel names no such mapping, it searches all. Before Linux 6.15 no search finds them.
Result<> find_guards(int pid, Layout& layout, bool has_installed_guards,
                     const AcceptedLosses& accepted);

// Call this before the mapping is locked or sealed. If the loss of guards is accepted, a failure
// leaves plain memory.
void install_guards(Calls& calls, const Mapping& mapping, const AcceptedLosses& accepted);

}  // namespace ferry::image
