// A System V object belongs to its node. On another, its id is invalid or leads to a stranger's.
#pragma once

#include "base/loss.h"
#include "image/host_survey.h"

namespace ferry::image {

// Fails if an object still exists that the process or its children have made or looked up. For
// those whose ids they may have been given, see usable_ipc.h.
Result<> check_no_ipc_objects(int pid, const AcceptedLosses& accepted);

// A rank may have an id or a name from a neighbour, and not have used it yet.
Result<> check_no_ipc_objects(const NeighbourRank& neighbour, const AcceptedLosses& accepted);

}  // namespace ferry::image
