// Open MPI needs a component to make a window with; ferry carries out all calls on it. The
// library's own would make three communicators for each, which can deadlock if several threads do
// that.
#pragma once

#include "rank/mpi/open_mpi_5/interface.h"

namespace ferry::rank::mpi::open_mpi_5 {

ComponentHeader& window_component(std::size_t window_bytes);

}  // namespace ferry::rank::mpi::open_mpi_5
