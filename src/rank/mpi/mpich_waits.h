// MPICH and its descendants poll ferry in vain in two cases where it must not put them to sleep.
#pragma once

namespace ferry::rank::mpi {

// After each initialisation of such a library.
void watch_mpich(bool is_session);

// A thread that polls holds the library's lock, which the program's other threads need.
bool mpich_threads_may_compete();

// Since the last call. What a rank sends itself goes through MPICH's own segment in /dev/shm, a
// piece for each poll.
bool mpich_has_talked_to_itself();

}  // namespace ferry::rank::mpi
