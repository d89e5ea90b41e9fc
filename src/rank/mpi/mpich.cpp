// MPICH and its descendants speak PMI-1 on a descriptor.
#include <fmt/core.h>

#include "rank/mpi/libraries.h"
#include "rank/mpi/start_up.h"
#include "rank/pmi/placement.h"
#include "rank/pmi/wire.h"

namespace ferry::rank::mpi {

void prepare_mpich(std::string_view version) {
  const std::size_t label = version.find("Device:");
  if (label != std::string_view::npos && !pmi::job_is_native()) {
    std::string_view device = version.substr(version.find_first_not_of(" \t", label + 7));
    device = device.substr(0, device.find('\n'));
    if (device.find("ofi") == std::string_view::npos) {
      refuse_library(
          fmt::format("was built for {} and cannot load ferry's provider; use one "
                      "configured --with-device=ch4:ofi",
                      device));
    }
  }
  pmi::serve_on_descriptor();
}

}  // namespace ferry::rank::mpi
