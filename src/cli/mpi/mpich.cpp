// MPICH (ch4:ofi) and its descendants.
#include <filesystem>

#include "base/installation.h"
#include "cli/mpi/libraries.h"
#include "protocol/mpi_variables.h"

namespace ferry::cli::mpi {

void set_up_mpich(const protocol::JobSpec& spec, Variables& variables) {
  // libferry.so puts a real descriptor here. An MPICH that it cannot reach, linked statically
  // behind a script, then fails instead of running each rank as a job of its own.
  variables.require("PMI_FD", std::to_string(protocol::unserved_pmi_descriptor));
  variables.require("MPIR_CVAR_PMI_VERSION", "1");
  if (spec.native) return;
  variables.require("MPIR_CVAR_CH4_NETMOD", "ofi");
  variables.require("MPIR_CVAR_NOLOCAL", "1");
  variables.require("MPIR_CVAR_ENABLE_GPU", "0");
  variables.require("MPIR_CVAR_CH4_NUM_VCIS", "1");
  // Above this size MPICH would use remote writes, which the provider lacks. MPICH 5 has renamed
  // it.
  variables.require("MPIR_CVAR_CH4_OFI_EAGER_MAX_MSG_SIZE", "-1");
  variables.require("MPIR_CVAR_CH4_OFI_EAGER_THRESHOLD", "-1");
  // The provider implements remote memory with messages, and MPICH's own messages are faster.
  for (const char* feature : {"RMA", "ATOMICS", "SCALABLE_ENDPOINTS", "PT2PT_NOPACK", "HMEM"}) {
    variables.require(std::string("MPIR_CVAR_CH4_OFI_ENABLE_") + feature, "0");
  }
  // Else an empty MPI_Isend would wait for room at the sender, and so for its receiver.
  variables.suggest("MPIR_CVAR_CH4_OFI_ENABLE_INJECT", "0");
  // MPICH's default is 16 MiB for each rank, and all of it would have to move.
  variables.suggest("MPIR_CVAR_CH4_OFI_NUM_AM_BUFFERS", "2");
  variables.suggest("MPIR_CVAR_CH4_OFI_MULTIRECV_BUFFER_SIZE", "262144");
  // This queue carries what a rank sends to itself. ferry reads it before each sleep. With an odd
  // number of cells it looks different each time while it is in use.
  variables.suggest("MPIR_CVAR_CH4_SHM_POSIX_IQUEUE_NUM_CELLS", "3");
}

// The loader takes a preloaded library for any that has its SONAME, whatever the program's run path
// says. So empty libraries with the other MPICHs' names keep those out.
Result<> substitute_mpich(Variables& variables) {
  const std::filesystem::path library = variables.find("FERRY_MPICH").value_or("");
  if (library.empty()) return {};
  std::error_code error;
  if (library.is_relative() || !is_regular_file(library, error) ||
      library.native().find_first_of(": ") != std::string::npos)
    return fail(
        "FERRY_MPICH is '{}'; give the absolute path of an MPICH's libmpi.so.12, without spaces or "
        "colons",
        library.string());
  for (const auto& stub : std::filesystem::directory_iterator(installed_file("mpich-names"), error))
    variables.prepend("LD_PRELOAD", stub.path());
  variables.prepend("LD_PRELOAD", library);
  return {};
}

}  // namespace ferry::cli::mpi
