// The requests of MPI_Rput and its relatives, as the library's generalized requests.
#pragma once

#include "rank/mpi/one_sided/library.h"
#include "rank/window/orders_given.h"

namespace ferry::rank::mpi::one_sided {

// Stores a new request at `place`. It completes when the last copy of the ticket is destroyed.
window::Ticket start_request(void* place);

// The standard ABI has no request that MPICH polls, so there the call itself must await the access.
// Call this with the first copy of the ticket, once the access has begun.
void await_if_unpolled(window::Ticket ticket, const void* place);

// For any request. MPICH polls none that is freed, yet keeps it until it is complete.
void prepare_to_free_request(const void* place);

// One that the caller must complete.
Handle start_plain_request();

}  // namespace ferry::rank::mpi::one_sided
