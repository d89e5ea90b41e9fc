// Guard pages from MADV_GUARD_INSTALL. They exist only in the page tables, and do not split a
// mapping.
#pragma once

#include "image/memory/mappings.h"
#include "image/trace/calls.h"

namespace ferry::image {

// The headers of older systems lack these.
constexpr int guard_install = 102;
constexpr long mseal_call = 462;

// True for Linux 6.13 to 6.18, which have guards and do not say which mappings have any.
bool kernel_leaves_guards_unmarked();

// From the entries of the pagemap, which show guards since Linux 6.15, before PAGEMAP_SCAN does.
Result<Ranges> read_guards(int pagemap, Range range);

// Searches the mappings that may have guards. Before Linux 6.15 no search finds them, so a program
// that is known to have installed some is refused.
Result<> find_guards(int pid, Layout& layout, bool has_installed_guards,
                     const AcceptedLosses& accepted,
                     bool may_be_anywhere = kernel_leaves_guards_unmarked());

// Call this before the mapping is locked or sealed. If the loss of guards is accepted, a failure
// leaves plain memory.
void install_guards(Calls& calls, const Mapping& mapping, const AcceptedLosses& accepted);

}  // namespace ferry::image
