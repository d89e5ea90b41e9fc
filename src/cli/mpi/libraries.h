// The settings of each MPI library, one file each.
#pragma once

#include "base/result.h"
#include "cli/mpi/variables.h"
#include "protocol/job_spec.h"

namespace ferry::cli::mpi {

void set_up_open_mpi(const protocol::JobSpec& spec, Variables& variables);
void set_up_mpich(const protocol::JobSpec& spec, Variables& variables);
void set_up_intel_mpi(const protocol::JobSpec& spec, Variables& variables);

// Puts the library that $FERRY_MPICH names in the place of the program's own MPICH.
Result<> substitute_mpich(Variables& variables);

}  // namespace ferry::cli::mpi
