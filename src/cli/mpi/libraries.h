// The settings of each MPI library, one file each.
#pragma once

#include "cli/mpi/variables.h"
#include "protocol/job_spec.h"

namespace ferry::cli::mpi {

void set_up_open_mpi(const protocol::JobSpec& spec, Variables& variables);
void set_up_mpich(const protocol::JobSpec& spec, Variables& variables);
void set_up_intel_mpi(const protocol::JobSpec& spec, Variables& variables);

}  // namespace ferry::cli::mpi
