// The set-up that each MPI library needs inside the rank, in one file for each library. The
// launcher cannot know which library a script or an interpreter will load. So settings that would
// harm another library are made here.
#pragma once

#include <string_view>

namespace ferry::rank::mpi {

// Known once the library is prepared. A few of its structs differ from those of 5.
inline bool is_open_mpi_6 = false;

// Call these before the library reads its settings, which may be long before MPI_Init. They do not
// join the job. `version` is the whole text from MPI_Get_library_version.
void prepare_open_mpi_4();
void prepare_open_mpi_5(std::string_view version);  // or 6
void prepare_mpich(std::string_view version);

}  // namespace ferry::rank::mpi
