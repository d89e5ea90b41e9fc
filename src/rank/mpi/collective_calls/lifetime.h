// What the wrappers of other calls must do for ferry's collectives. Those are used only between
// MPI_Init and the end of MPI_Finalize.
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

// Call this before a probe. Programs count on finding the messages that a neighbour sent before a
// barrier, but ferry's collectives can end without a poll.
void catch_up_on_polls();

}  // namespace ferry::rank::mpi::collective_calls
