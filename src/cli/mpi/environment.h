// The environment that puts a program's MPI library on ferry. The program may be a script or an
// interpreter that loads its MPI later, so every MPI that ferry knows gets its settings.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/job_spec.h"

namespace ferry::cli::mpi {

// For a spec that is complete and still has the user's environment. Fails for a program or a
// setting that ferry cannot carry. A program that does not exist is left for the agents to report.
// Only Open MPI's launchers give PMIX_RANK, and an MPICH that runs alone refuses to start with it.
Result<> set_up_environments(protocol::JobSpec& spec, bool gives_pmix_rank = false);

// Whether an assignment that the user has made for a part has no effect, now that the part is set
// up.
bool is_overruled(const std::string& assignment, const protocol::Part& part, bool native);

// The first file that execvp() would try and could run, as far as this node can tell.
std::optional<std::string> find_program(const protocol::Part& part, const std::string& name);

}  // namespace ferry::cli::mpi
