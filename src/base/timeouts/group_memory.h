// Of the memory that a group shares.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// The interval at which an agent looks whether a rank that waits for a shared window has members on
// another node. No timer runs while no rank waits.
constexpr Duration reunion_check_interval = 250ms;
// For how long the parts of a group try to move in one direction, before they try the other.
constexpr Duration reunion_turn = 3s;

}  // namespace ferry::timeouts
