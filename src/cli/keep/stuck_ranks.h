// A drain with a deadline tries to its last moment, and reports no refusal until then. That is too
// late for a warning, so the drain is watched.
#pragma once

#include "cli/keep/roles_plan.h"

namespace ferry::cli {

struct RunsOnMachine {
  std::set<JobId> live;  // that have ranks there, and are not ending
  DrainPace pace = DrainPace::unknown;
};
RunsOnMachine look_at_runs(const std::string& machine);

}  // namespace ferry::cli
