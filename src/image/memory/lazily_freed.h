// Pages that a process has given back with MADV_FREE stay until the kernel needs the room. A copy
// of one would be a page in use, so the kernel is asked to drop them first. See
// journal/bugs/lazily-freed-memory.md.
#pragma once

#include "image/memory/mappings.h"
#include "image/trace/tracee.h"

namespace ferry::image {

// Whether so much of the mapping is freed that a walk through all of its pages pays.
bool is_worth_reclaiming(const Mapping& mapping, bool has_swap);
std::vector<Range> worth_reclaiming(const Layout& layout);

Result<> reclaim(Tracee& stopped, const std::vector<Range>& mappings);

}  // namespace ferry::image
