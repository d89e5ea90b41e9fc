// Adds ferry's transport to those that Open MPI 5 was built with.
#pragma once

#include <string_view>

namespace ferry::rank::mpi::open_mpi_5 {

// Returns false if Open MPI's structs do not match interface.h.
bool add_component(std::string_view version);
bool add_window_component();

}  // namespace ferry::rank::mpi::open_mpi_5
