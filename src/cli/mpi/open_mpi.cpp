// Open MPI 4 takes its identity from any PMI library that Flux's variables name.
#include "base/installation.h"
#include "cli/mpi/libraries.h"
#include "protocol/mpi_variables.h"

namespace ferry::cli::mpi {
namespace {

void use_ferry_as_launcher(const protocol::JobSpec& spec, Variables& variables) {
  // Open MPI keeps 32 bits of it, with bit 15 clear, and names files after it.
  variables.require("FLUX_JOB_ID", std::to_string(spec.id & 0x7fff'7fff));
  variables.require("FLUX_PMI_LIBRARY_PATH", installed_file("libferry.so"));
  variables.require("OMPI_MCA_pmix", "flux");
}

void use_ferry_as_network(Variables& variables) {
  variables.require("OMPI_MCA_pml", "cm");
  variables.require("OMPI_MCA_mtl", "ofi");
  variables.require("OMPI_MCA_mtl_ofi_provider_include", protocol::provider_name);
  variables.require("OMPI_MCA_btl", "self");
  variables.require("OMPI_MCA_osc", "sm,pt2pt");
}

void keep_nothing_of_the_node(Variables& variables) {
  // Vector reductions are chosen by the first CPU, and some give other results than the plain ones.
  variables.require("OMPI_MCA_op", "^avx");
  variables.require("OMPI_MCA_shmem", "mmap");
  variables.require("OMPI_MCA_memory", "^patcher");
  variables.require("OMPI_MCA_orte_create_session_dirs", "0");
  variables.suggest("OMPI_MCA_sharedfp", "^sm");
  variables.suggest("HWLOC_PLUGINS_PATH", "/nonexistent");
  variables.suggest("IPATH_NO_BACKTRACE", "1");
  variables.suggest("HFI_NO_BACKTRACE", "1");
}

}  // namespace

void set_up_open_mpi(const protocol::JobSpec& spec, Variables& variables) {
  use_ferry_as_launcher(spec, variables);
  if (spec.native) return;
  use_ferry_as_network(variables);
  keep_nothing_of_the_node(variables);
}

}  // namespace ferry::cli::mpi
