#pragma once

namespace ferry::rank::mpi {

// An Open MPI that was linked with -Bsymbolic-functions does not call ferry's wrapper by itself.
// Call this once, before the first MPI_File_open. With any other MPI it does nothing.
void wrap_shared_file_pointers();

}  // namespace ferry::rank::mpi
