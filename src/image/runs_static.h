// For the keeper and for the preloaded library.
#pragma once

namespace ferry::image {

// Whether that program, or its interpreter, will run without the preloaded library, and may write
// files. Allocates nothing.
bool runs_static(const char* path);

}  // namespace ferry::image
