// The part of image/ that lives inside the process to be moved.
#pragma once

#include "base/result.h"

namespace ferry::image {

// Starts the thread that sleeps until the host wants to freeze this process. Does nothing in a
// process that was not started as movable.
Result<> start_guest();

}  // namespace ferry::image
