// Open MPI 5 keeps its own matching (ob1) and sends its fragments through the provider. Its tagged
// path, like that of Open MPI 4, loses data.
#include <cstdlib>

#include "protocol/mpi_variables.h"
#include "rank/mpi/libraries.h"
#include "rank/pmi/placement.h"
#include "rank/pmi/pmix.h"

namespace ferry::rank::mpi {

void prepare_open_mpi_5() {
  unsetenv("OMPI_MCA_pmix");
  unsetenv("PMI_FD");
  pmi::take_over_pmix();
  if (pmi::job_is_native()) return;
  setenv("OMPI_MCA_pml", "ob1", 1);
  setenv("OMPI_MCA_btl", "self,ofi", 1);
  setenv("OMPI_MCA_btl_ofi_mode", "2", 1);  // both messages and remote memory
  setenv("OMPI_MCA_btl_ofi_disable_sep", "1", 1);
  setenv("OMPI_MCA_opal_common_ofi_provider_include", protocol::provider_name, 1);
  setenv("OMPI_MCA_osc", "sm,rdma", 1);
}

}  // namespace ferry::rank::mpi
