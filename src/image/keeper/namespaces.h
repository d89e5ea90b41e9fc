// The namespaces that keep a process's pid, clocks, host name and scratch path the same everywhere.
#pragma once

#include <sched.h>

#include "image/keeper/orders.h"

namespace ferry::image::keeper {

constexpr int rank_namespaces = CLONE_NEWPID | CLONE_NEWNS | CLONE_NEWUTS | CLONE_NEWTIME;

// The caller's next child is the init of new namespaces.
Result<> make_namespaces(const Identity& identity);

// The last step of that.
Result<> set_clock_offsets(const ClockOffsets& clocks);

// Call this in that child.
Result<> set_up_namespaces(const Identity& identity);

}  // namespace ferry::image::keeper
