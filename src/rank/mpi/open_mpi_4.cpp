// Open MPI 4 loses data on libfabric (journal/where-the-layer-sits.md), so it gets a plug-in.
#include <dlfcn.h>

#include <cstdlib>
#include <filesystem>

#include "protocol/mpi_variables.h"
#include "rank/mpi/libraries.h"
#include "rank/mpi/messenger.h"
#include "rank/pmi/placement.h"
#include "rank/pmi/start_up.h"

namespace ferry::rank::mpi {
namespace {

std::string beside_libferry(std::string_view name) {
  Dl_info own{};
  dladdr(reinterpret_cast<void*>(beside_libferry), &own);
  return std::filesystem::path(own.dli_fname).replace_filename(name);
}

}  // namespace

void prepare_open_mpi_4() {
  if (std::getenv(protocol::job_number_variable) == nullptr) {
    pmi::refuse_library(fmt::format("cannot find ferry as its launcher: a script has removed {}",
                                    protocol::job_number_variable));
  }
  if (pmi::job_is_native()) return;
  void* module = dlopen(beside_libferry("libferry-open-mpi-4.so").c_str(), RTLD_NOW);
  if (module == nullptr) {
    pmi::refuse_library(fmt::format("needs ferry's plug-in for Open MPI 4: {}", dlerror()));
  }
  if (!reinterpret_cast<PlugIn*>(dlsym(module, plug_in_symbol))(endpoint_messenger())) {
    pmi::refuse_library(
        "has other structs than a release build of 4.1, as after --enable-debug; use such a build, "
        "or build ferry "
        "with this one's ompi-c.pc in PKG_CONFIG_PATH");
  }
}

}  // namespace ferry::rank::mpi
