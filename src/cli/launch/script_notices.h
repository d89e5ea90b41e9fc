// What the author of a Slurm script has to know.
#pragma once

#include "base/result.h"
#include "protocol/job_spec.h"

namespace ferry::cli {

// Once in an allocation. A script that does not know of ferry hears nothing; `ferry status` and a
// drain still say which nodes must stay on.
void warn_of_needed_nodes_once(const protocol::JobSpec& spec, bool is_stand_in);

// After a job, if nodes have left the allocation during it.
void warn_of_outdated_variables();

// The run whose ranks have failed to leave a member that Slurm is about to end, until a new try.
Result<> note_refused_drain(const std::string& member, std::optional<JobId> run);
std::optional<JobId> find_refused_drain(const std::string& member);

}  // namespace ferry::cli
