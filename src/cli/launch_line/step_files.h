// The files that srun's --output and --error name.
#pragma once

#include "cli/launch_line/launch_line.h"

namespace ferry::cli {

// Fills in %j and the like. Refuses a pattern that gives each task or node a file of its own.
Result<std::string> expand_file_pattern(std::string_view pattern);

// Makes them the streams of this launcher's job.
Result<> open_step_files(const StepFiles& files);

}  // namespace ferry::cli
