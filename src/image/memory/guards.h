// Pages that fault by MADV_GUARD_INSTALL. They live in the page tables, and split no mapping.
#pragma once

#include "image/memory/mappings.h"
#include "image/trace/calls.h"

namespace ferry::image {

// The headers of older systems lack these.
constexpr int guard_install = 102;
constexpr long mseal_call = 462;

// Looks only in the mappings that may have some. Before Linux 6.15 the kernel shows none.
Result<> find_guards(int pid, Layout& layout);

// Before the mapping is locked or sealed. If their loss is accepted, a failure leaves plain memory.
void install_guards(Calls& calls, const Mapping& mapping, const AcceptedLosses& accepted);

}  // namespace ferry::image
