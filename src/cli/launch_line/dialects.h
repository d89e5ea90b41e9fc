// Gives a command the options of other launchers, and finds out whose rules a line follows.
#pragma once

#include "cli/launch_line/launch_line.h"

namespace ferry::cli {

bool follows_intel_mpi(const LaunchLine& line);  // by what has been read of it

void declare_mpirun_options(Syntax& syntax, LaunchLine& line);
void declare_srun_options(Syntax& syntax, LaunchLine& line);

bool names_nodes(const LaunchLine& line);

}  // namespace ferry::cli
