// mlockall(MCL_FUTURE) does not move. It would lock the rings that ferry maps after a move, and
// they could exhaust `ulimit -l` when the move can no longer be refused.
#pragma once

#include "image/trace/tracee.h"

namespace ferry::image {

// Whether the process has asked for that.
Result<bool> locks_future_mappings(Tracee& tracee);

constexpr std::string_view future_locking_warning =
    "what it maps from now on is not locked by its mlockall(MCL_FUTURE), which changes only speed";

}  // namespace ferry::image
