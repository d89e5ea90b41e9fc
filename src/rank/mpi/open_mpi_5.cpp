// Open MPI 5 and 6 keep their own matching (ob1) and send their fragments through a transport of
// ferry's. Their tagged path on libfabric, like that of Open MPI 4, loses data.
#include <dlfcn.h>
#include <fmt/core.h>

#include <cstdlib>
#include <filesystem>

#include "protocol/mpi_variables.h"
#include "rank/mpi/buffered_sends.h"
#include "rank/mpi/libraries.h"
#include "rank/mpi/open_mpi_5/component.h"
#include "rank/pmi/placement.h"
#include "rank/pmi/start_up.h"
#include "rank/symbols.h"

namespace ferry::rank::mpi {
namespace {

// Sets OPAL_PREFIX, as Open MPI's mpiexec does. Without it, an installation that was moved after
// its build cannot find its error texts.
void name_installation() {
  Dl_info library;
  if (dladdr(find_next_symbol("PMPI_Init"), &library) == 0) return;
  const auto prefix = std::filesystem::path(library.dli_fname).parent_path().parent_path();
  std::error_code ignored;
  if (exists(prefix / "share/openmpi", ignored)) setenv("OPAL_PREFIX", prefix.c_str(), 0);
}

}  // namespace

void prepare_open_mpi_5(std::string_view version) {
  is_open_mpi_6 = version.starts_with("Open MPI v6.");
  name_installation();
  unsetenv("OMPI_MCA_pmix");
  unsetenv("PMI_FD");
  if (pmi::job_is_native()) return;
  if (!open_mpi_5::add_component(version)) {
    pmi::refuse_library("has other structs than a release build; use one without --enable-debug");
  }
  take_over_buffered_sends();
  setenv("OMPI_MCA_pml", "ob1", 1);
  setenv("OMPI_MCA_pml_ob1_allocator", protocol::provider_name, 1);
  setenv("OMPI_MCA_pml_ob1_unexpected_limit", "0", 1);  // or short messages would bypass it
  setenv("OMPI_MCA_btl", fmt::format("self,{}", protocol::provider_name).c_str(), 1);
  std::string windows = "sm,rdma";
  if (open_mpi_5::add_window_component()) windows += fmt::format(",{}", protocol::provider_name);
  setenv("OMPI_MCA_osc", windows.c_str(), 1);
}

}  // namespace ferry::rank::mpi
