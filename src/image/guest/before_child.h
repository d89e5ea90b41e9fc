#pragma once

namespace ferry::image {

// Waits at the fork gate, and until the next pid is in the rank's range. It leaves errno alone.
void before_child();

}  // namespace ferry::image
