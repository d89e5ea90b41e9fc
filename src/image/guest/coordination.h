// Records in the lock gate's file that the process writes a file through MPI-IO.
#pragma once

namespace ferry::image {

// Set while this thread is in MPI_File_open, which may open files beside the one that it is given.
[[gnu::tls_model("initial-exec")]] inline thread_local bool in_mpi_file_open = false;

void note_mpi_file(int descriptor);

}  // namespace ferry::image
