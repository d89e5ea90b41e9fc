// The runs of one script each have an agent on a successor, and deliver to it one after another.
#pragma once

#include <string>

#include "base/fd.h"
#include "base/time.h"

namespace ferry::agent::home {

// Blocks for as long as a process of this user's has the turn. Another user can take its name, and
// then delays a delivery by `patience`. The result is empty in that case. A delivery out of turn
// keeps both versions of a file, and says so.
Fd take_delivery_turn(const std::string& node, const std::string& root, Duration patience);

}  // namespace ferry::agent::home
