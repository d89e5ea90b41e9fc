// Adds ferry's transport to those that Open MPI 5 was built with.
#pragma once

namespace ferry::rank::mpi::open_mpi_5 {

// False if its structs are not as interface.h has them.
bool add_component();

}  // namespace ferry::rank::mpi::open_mpi_5
