// Buffered sends that wait for room, where the library's own would fail.
#pragma once

namespace ferry::rank::mpi {

// From now on, buffered sends do not use the buffer that the program attaches.
void take_over_buffered_sends();

// Before a call that waits until no request uses a communicator. Null stands for all of them.
void await_buffered_sends(const void* communicator);

// Call this at the end of MPI_Init. MPI_Finalize will then wait until they have all ended.
void end_buffered_sends_at_finalize();

}  // namespace ferry::rank::mpi
