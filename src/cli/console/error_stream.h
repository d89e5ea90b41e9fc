// Where the ranks' standard error goes. srun's --error sends it to a file, while ferry's own words
// stay on the launcher's.
#pragma once

#include <unistd.h>

namespace ferry::cli {

inline int program_error_descriptor = STDERR_FILENO;  // set before any thread starts

}  // namespace ferry::cli
