// ob1 stores all data of an unexpected fragment, so ferry's offers cannot leave it with its sender.
// Instead a rank whose sends have run ahead begins further ones to its neighbours by ob1's own
// rendezvous, as it would begin all of that size under mpirun.
#pragma once

#include "rank/mpi/open_mpi_5/transport.h"

namespace ferry::rank::mpi::open_mpi_5 {

// Not with threads, since the limit is one for all of them.
void watch_sends_ahead(Matcher& matcher, Transport& transport);
void forget_receivers(const Communicator* communicator);

// Of the fragment that this thread has last posted.
[[gnu::tls_model("initial-exec")]] inline constinit thread_local Rank last_receiver = any_rank;

}  // namespace ferry::rank::mpi::open_mpi_5
