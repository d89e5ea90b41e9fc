// A rank cannot take a container along. So for `apptainer exec IMAGE PROGRAM`, each node's agent
// enters the container, and its ranks run the program there. See journal/containers.md.
#pragma once

#include "cli/launch/plan.h"

namespace ferry::cli {

// Returns `as_written` if that names no container. If the agents cannot enter it, the job runs as
// written too, with a note that says why its ranks cannot move.
Plan with_agents_in_container(const RunOptions& options, Plan as_written);

}  // namespace ferry::cli
