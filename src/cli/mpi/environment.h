// The environment that puts a program's MPI library on ferry. The program may be a script or an
// interpreter that loads its MPI later, so every MPI that ferry knows gets its settings.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/job_spec.h"

namespace ferry::cli::mpi {

// From a spec that is complete and still has the user's environment. Fails for a program or a
// setting that ferry cannot carry. A program that does not exist is left for the agents to report.
Result<std::vector<std::string>> rank_environment(const protocol::JobSpec& spec);

}  // namespace ferry::cli::mpi
