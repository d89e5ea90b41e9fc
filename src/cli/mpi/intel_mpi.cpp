// Intel MPI: an MPICH with variables of its own.
#include "cli/mpi/libraries.h"
#include "protocol/mpi_variables.h"

namespace ferry::cli::mpi {

void set_up_intel_mpi(const protocol::JobSpec& spec, Variables& variables) {
  variables.remove_prefixed("I_MPI_PMI");  // a site's way to reach its scheduler
  if (spec.native) return;
  variables.require("I_MPI_FABRICS", "ofi");
  variables.require("I_MPI_OFI_PROVIDER", protocol::provider_name);
  // It would open an endpoint for each thread, and the provider has one.
  variables.require("I_MPI_THREAD_SPLIT", "0");
}

}  // namespace ferry::cli::mpi
