// ferry carries out collectives only between MPI_Init and the end of MPI_Finalize.
#pragma once

#include <cstdint>
#include <string_view>

namespace ferry::rank::mpi::collective_calls {

// `version` is the whole text from MPI_Get_library_version.
void take_over(std::string_view version);
void give_back();

// Call this before the program sets an attribute. ferry's state is then older, and so outlasts that
// attribute's destructor, which may call collectives.
void precede_attribute(std::uintptr_t communicator, int key);

}  // namespace ferry::rank::mpi::collective_calls
