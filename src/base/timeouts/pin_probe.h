// Durations: the search for a rank's pinned pages.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// Ranks that are ready for their probes wait this long for each further one. That covers a rank
// that samples twice more. One that sweeps through its memory samples for seconds, and is not
// awaited.
constexpr Duration next_pin_probe = 200ms;

}  // namespace ferry::timeouts
