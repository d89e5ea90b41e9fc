// A drain with a deadline tries to its last moment, and reports no refusal until then. That is too
// late for a warning, so the drain is watched.
#pragma once

#include "cli/keep/roles_plan.h"

namespace ferry::cli {

// Of the runs that have ranks on that machine.
DrainPace look_at_drain(const std::string& machine);

}  // namespace ferry::cli
