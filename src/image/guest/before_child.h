#pragma once

namespace ferry::image {

// Waits at the fork gate, and until the next pid is in the rank's range. It leaves errno alone.
void before_child();

// The part of that which a new thread needs too.
void before_new_pid();

}  // namespace ferry::image
