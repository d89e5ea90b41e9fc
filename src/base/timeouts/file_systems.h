// Durations: file systems that hang.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// How long one system call may stay blocked before its work is abandoned. A rank may be frozen
// meanwhile. A loaded file server answers much sooner.
constexpr Duration file_system_hang = 20s;
// The same once a move has failed, when the rank's thaw is all that waits for the work.
constexpr Duration file_system_hang_before_thaw = 1s;
// Between looks at the threads of such work. Each look reads a few files in /proc.
constexpr Duration hang_look_interval = 250ms;

}  // namespace ferry::timeouts
