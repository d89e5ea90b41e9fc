#pragma once

namespace ferry::image {

// Notes all libraries of the dlopen that is under way, since the process may end without running
// its destructors. Call it just before the constructors of each, with its path.
void note_libraries_being_loaded(const char* path);

}  // namespace ferry::image
