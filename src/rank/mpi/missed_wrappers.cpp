#include "rank/mpi/missed_wrappers.h"

#include <dlfcn.h>

#include <cstdlib>

namespace ferry::rank::mpi {

void lead_to_launcher(const Object& library) {
  if (!library.defines("PMPI_Get_library_version")) return;
  // Open MPI 5 would give up at this setting, which is meant for series 4.
  if (library.defines("ompi_mpi_instance_init")) unsetenv("OMPI_MCA_pmix");
  // This changes nothing, except under RTLD_DEEPBIND.
  const auto bind = [&](const Import& import) {
    const std::string_view name = import.name;
    if (name == "write" || name == "PMIx_Init")
      library.set(import.word, reinterpret_cast<Elf64_Addr>(dlsym(RTLD_DEFAULT, import.name)));
  };
  library.for_each_import(library.data_relocations(), bind);
  library.for_each_import(library.call_relocations(), bind);
}

}  // namespace ferry::rank::mpi
