// What each MPI library needs inside the rank, one file each. The launcher cannot know which
// library a script or an interpreter will load, so what would harm another library is done here.
#pragma once

#include <string_view>

namespace ferry::rank::mpi {

// Just before the library initialises, with all that MPI_Get_library_version says.
void prepare_open_mpi_4(std::string_view version);
void prepare_open_mpi_5(std::string_view version);
void prepare_mpich(std::string_view version);

}  // namespace ferry::rank::mpi
