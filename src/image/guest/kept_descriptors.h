// After MPI_Finalize a program may close all descriptors, but ferry's thread still serves the agent
// and the links. So the wrappers of close leave that thread's descriptors open.
#pragma once

#include <atomic>

namespace ferry::image {

// Null until then. It takes no lock, since close is called by signal handlers and after vfork.
inline constinit std::atomic<bool (*)(int descriptor)> is_kept_descriptor = nullptr;

}  // namespace ferry::image
