// The owner service's answers to the calls of a CallFilter.
#pragma once

#include "base/fd.h"
#include "image/keeper/node_processes.h"

namespace ferry::image::keeper {

// Call this when the listener is readable. `address` is the filter's.
void answer_filtered_call(int listener, std::uint32_t address, const NodeProcesses& processes);

}  // namespace ferry::image::keeper
