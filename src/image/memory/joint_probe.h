// /proc does not show whether two mappings that differ only in their protection would become one.
// So one page at their boundary gets its neighbour's protection for a moment.
#pragma once

#include "image/memory/mappings.h"
#include "image/trace/tracee.h"

namespace ferry::image {

// For a stopped process. Sets the `joint` of its mappings, whose NUMA policies must be known.
Result<> probe_joints(Tracee& tracee, std::vector<Mapping>& mappings);

}  // namespace ferry::image
