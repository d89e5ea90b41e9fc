// The IP addresses of the host on which `ferry run` was started, one a line. That host need not be
// one of the job's nodes, but may be another job's. The file goes with the contact file.
#pragma once

#include "agent/contact.h"

namespace ferry::agent {

inline std::string launcher_addresses_path(JobId job) {
  return fmt::format("{}/{}.launcher", jobs_directory(), format_job_id(job));
}

}  // namespace ferry::agent
