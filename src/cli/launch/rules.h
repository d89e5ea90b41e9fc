// The rules of the launcher that a line was written for.
#pragma once

#include "cli/launch/run_options.h"

namespace ferry::cli {

protocol::LauncherRules rules_for(const RunOptions& options, protocol::Launcher launcher);

}  // namespace ferry::cli
