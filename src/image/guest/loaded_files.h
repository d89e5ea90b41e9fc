#pragma once

namespace ferry::image {

// Notes all libraries of the dlopen that is under way, since the process may end without running
// its destructors. Call it just before their constructors.
void note_libraries_being_loaded();

}  // namespace ferry::image
