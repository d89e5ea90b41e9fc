// Keeping a process that holds keys from dumping core, while the programs that it starts still may.
#pragma once

#include <sys/resource.h>

namespace ferry {

void forbid_core_dumps();

// The limit that this process was started with, which its children are to get.
rlimit first_core_limit();

}  // namespace ferry
