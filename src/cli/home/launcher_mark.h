// How `ferry run` and `ferry attach` show the commands on their host which job they attend.
#pragma once

#include "base/fd.h"
#include "protocol/job_spec.h"

namespace ferry::cli {

// The mark lasts while the descriptor is open.
Fd mark_as_launcher(JobId job);

bool has_launcher_here(JobId job);

}  // namespace ferry::cli
