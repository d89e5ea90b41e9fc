// Tells the user at the launch that a FUSE mount will refuse the job's drains. An agent says the
// same of any other mount, once a rank has used it.
#pragma once

#include "protocol/job_spec.h"

namespace ferry::cli {

void warn_of_fuse(const protocol::JobSpec& spec);

}  // namespace ferry::cli
