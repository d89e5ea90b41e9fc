// The user's wishes about collectives.
#pragma once

namespace ferry::rank::mpi::collective_calls {

void read_settings();

// Whether the user has asked for the library's collectives, or has chosen among its algorithms.
// That can become true at any time.
bool is_left_to_library();

}  // namespace ferry::rank::mpi::collective_calls
