// What ties a process as a whole to its host, apart from its memory and its descriptors.
#pragma once

#include "image/process_state.h"

namespace ferry::image {

// An error names the tie, such as a child or a namespace of its own. The process may be running.
Result<> check_process(const Process::State& process);

}  // namespace ferry::image
