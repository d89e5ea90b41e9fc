// Copies from several devices may share one disk after a move. A file that is made there has no
// rule of its own, and shows the device of its directory.
#pragma once

#include "image/guest/state.h"

namespace ferry::image {

// As to_virtual(), for a file that has been found there. Like notes.h, it allocates nothing.
FileId to_virtual_at(const Location& location, FileId real);

}  // namespace ferry::image
