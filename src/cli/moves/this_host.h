// ferry drain --here: the drain of every job that has an agent on this host.
#pragma once

#include "cli/moves/summary.h"

namespace ferry::cli {

void drain_this_host(const move::DrainOrder& order, Instant limit, Summary& summary);

}  // namespace ferry::cli
