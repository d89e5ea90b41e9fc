// MPICH and its descendants reach the channels through libfabric.
#include <dlfcn.h>
#include <fmt/format.h>

#include <cstdlib>

#include "base/text.h"
#include "rank/mpi/buffered_sends.h"
#include "rank/mpi/dist_graph.h"
#include "rank/mpi/libraries.h"
#include "rank/pmi/placement.h"
#include "rank/pmi/start_up.h"

namespace ferry::rank::mpi {

namespace {

void refuse_other_devices(std::string_view version) {
  constexpr std::string_view label = "Device:";
  if (version.find(label) == std::string_view::npos) return;
  std::string_view device = version.substr(version.find(label) + label.size());
  device = device.substr(0, device.find('\n'));
  if (device.find("ofi") != std::string_view::npos) return;
  pmi::refuse_library(
      fmt::format("was built for {} and cannot load ferry's provider; set FERRY_MPICH to the "
                  "libmpi.so.12 of one configured "
                  "--with-device=ch4:ofi, which takes its place",
                  fmt::join(split(device, " \t"), " ")));
}

}  // namespace

void prepare_mpich(std::string_view version) {
  if (std::getenv("FERRY_MPICH") != nullptr &&
      dlsym(RTLD_DEFAULT, "ompi_mpi_comm_world") != nullptr)
    pmi::refuse_library("cannot take the place of the program's Open MPI; unset FERRY_MPICH");
  if (version.find("CRAY MPICH") != version.npos)
    pmi::refuse_library(
        "starts only under Cray's launchers; set FERRY_MPICH to the libmpi.so.12 of an MPICH "
        "configured --with-device=ch4:ofi, which takes its place");
  if (pmi::job_is_native()) return;
  refuse_other_devices(version);
  take_over_buffered_sends();
  // Without remote reads, MPICH cuts its long messages into pieces, and sometimes crashes on them.
  // Intel MPI always uses remote reads.
  if (version.starts_with("MPICH")) setenv("MPIR_CVAR_CH4_OFI_ENABLE_RMA", "1", 1);
  if (version.starts_with("MPICH")) take_over_dist_graph_create();
}

}  // namespace ferry::rank::mpi
