#pragma once

namespace ferry::image {

// Revalidates each path at which the loader may look for the libraries that a program starts with.
// The loader does that before the preloaded library runs. This allocates nothing.
void refresh_needed_libraries(const char* program, char* const* environment);

}  // namespace ferry::image
