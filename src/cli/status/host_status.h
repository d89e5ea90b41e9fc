// ferry status --here: the jobs that have an agent on this host, and their ranks on it.
#pragma once

#include "base/result.h"

namespace ferry::cli {

// Returns the exit status.
Result<int> show_host_status(bool json);

}  // namespace ferry::cli
