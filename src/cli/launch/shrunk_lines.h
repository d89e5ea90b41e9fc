// A script's own $SLURM_NNODES and $SLURM_NTASKS still count the nodes that are gone.
#pragma once

#include "cli/launch/nodes.h"

namespace ferry::cli {

// The line for the nodes that are left, if it was written for more of them. Its ranks may crowd
// those. But a step with a task on each node has no task for a gone node that was only a spare.
std::optional<RunOptions> fit_to_remaining_nodes(RunOptions options, const Nodes& nodes);

}  // namespace ferry::cli
