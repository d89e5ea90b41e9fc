// What each MPI library needs inside the rank, one file each. The launcher cannot know which
// library a script or an interpreter will load, so what would harm another library is done here.
#pragma once

#include <string_view>

namespace ferry::rank::mpi {

// Before the library reads its settings, which may be long before MPI_Init. These do not join the
// job. `version` is all that MPI_Get_library_version says.
void prepare_open_mpi_4();
void prepare_open_mpi_5();
void prepare_mpich(std::string_view version);

}  // namespace ferry::rank::mpi
