// Room in the buffer that the program has attached for MPI_Bsend.
#pragma once

#include <cstddef>

namespace ferry::rank::mpi::open_mpi_4 {

// Null if the buffer is too small.
void* take_attached_room(std::size_t bytes);
void give_back_attached_room(void* room);

}  // namespace ferry::rank::mpi::open_mpi_4
