// The commands with --here, which act on every job that has an agent on this host.
#pragma once

#include "cli/moves/summary.h"

namespace ferry::cli {

void drain_this_host(const move::DrainOrder& order, Instant limit, Summary& summary);
void undrain_this_host(Summary& summary);
void cancel_on_this_host(Summary& summary);

}  // namespace ferry::cli
