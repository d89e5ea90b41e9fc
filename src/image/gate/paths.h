// Where the paths and descriptors of a stopped thread's system call lead.
#pragma once

#include "image/gate/places.h"
#include "image/trace/call_gate.h"

namespace ferry::image {

// As /proc shows it, or empty. `argument` counts from 0, and may be AT_FDCWD.
std::string name_of_descriptor(const SystemCall& call, int argument);

// Whether the path is on one of the file systems that each rank has to itself.
bool is_ranks_own(std::string_view path);

// False too if it is no call that takes paths. The kernel's own files and devices count as shared.
bool names_only_shared_paths(const SystemCall& call, const GatePlaces& table);

}  // namespace ferry::image
