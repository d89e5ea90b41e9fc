// Open MPI 5 keeps the unexpected messages itself. It takes their memory from ferry, which can thus
// count them and hold their senders back.
#pragma once

#include "rank/endpoint.h"
#include "rank/mpi/open_mpi_5/interface.h"

namespace ferry::rank::mpi::open_mpi_5 {

Allocator& unexpected_allocator();

// The sender of the fragment that this thread is handing to Open MPI, if any.
[[gnu::tls_model("initial-exec")]] inline constinit thread_local Rank current_sender = any_rank;

}  // namespace ferry::rank::mpi::open_mpi_5
