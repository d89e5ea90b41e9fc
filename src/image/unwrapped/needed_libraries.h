#pragma once

namespace ferry::image {

struct FoundLibraries {
  bool has_go = false;  // whether Go has built one of them
};

// Revalidates each path at which the loader may look for the libraries that a program starts with.
// The loader does that before the preloaded library runs. This allocates nothing.
FoundLibraries refresh_needed_libraries(const char* program, char* const* environment);

// The same for a dlopen of that name, by the program or library at the path `caller`.
FoundLibraries refresh_loaded_libraries(const char* name, const char* caller);

}  // namespace ferry::image
