// MPICH (ch4:ofi) and its descendants.
#include "cli/mpi/libraries.h"

namespace ferry::cli::mpi {

void set_up_mpich(const protocol::JobSpec& spec, Variables& variables) {
  // libferry.so puts a real descriptor here. An MPICH that it cannot reach, linked statically
  // behind a script, then fails instead of running each rank as a job of its own.
  variables.require("PMI_FD", "1000000000");
  variables.require("MPIR_CVAR_PMI_VERSION", "1");
  if (spec.native) return;
  variables.require("MPIR_CVAR_CH4_NETMOD", "ofi");
  variables.require("MPIR_CVAR_NOLOCAL", "1");
  variables.require("MPIR_CVAR_ENABLE_GPU", "0");
  variables.require("MPIR_CVAR_CH4_NUM_VCIS", "1");
  variables.require("MPIR_CVAR_CH4_OFI_EAGER_MAX_MSG_SIZE", "-1");
  // The provider's remote memory is made of messages, and MPICH does better with messages of its
  // own.
  for (const char* feature : {"RMA", "ATOMICS", "SCALABLE_ENDPOINTS", "PT2PT_NOPACK", "HMEM"}) {
    variables.require(std::string("MPIR_CVAR_CH4_OFI_ENABLE_") + feature, "0");
  }
  // Its default is 16 MiB a rank, which would all have to move.
  variables.suggest("MPIR_CVAR_CH4_OFI_NUM_AM_BUFFERS", "2");
  variables.suggest("MPIR_CVAR_CH4_OFI_MULTIRECV_BUFFER_SIZE", "262144");
  // For what a rank sends itself. It is read before each sleep, and with an odd number of cells it
  // looks different each time if it is in use.
  variables.suggest("MPIR_CVAR_CH4_SHM_POSIX_IQUEUE_NUM_CELLS", "3");
}

}  // namespace ferry::cli::mpi
