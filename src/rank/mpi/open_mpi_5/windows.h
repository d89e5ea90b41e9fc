// Two cures for Open MPI 5's one-sided calls, which fail in these ways over TCP too.
#pragma once

namespace ferry::rank::mpi::open_mpi_5 {

void amend_windows();

}  // namespace ferry::rank::mpi::open_mpi_5
