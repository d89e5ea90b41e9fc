// What the processes of a batch script are doing, as the kernel shows it.
#pragma once

#include <sys/types.h>

namespace ferry::cli {

// Whether the script can start nothing before that launcher ends: each of its other processes waits
// for a child, or reads a pipe as `tee` does. Whatever cannot be seen counts as work.
bool waits_only_for(pid_t script, pid_t launcher);

}  // namespace ferry::cli
