// Every process of a rank inherits libferry.so, but not every one that starts MPI is the rank. A
// program takes its launcher's variables from a tool so that the tool is a job of its own.
#pragma once

#include <string_view>

namespace ferry::rank::mpi {

// Call this before MPI reads its settings. The first call decides, and for such a tool removes
// ferry's settings and wrappers of MPI. `version` is the text from MPI_Get_library_version.
bool runs_alone(std::string_view version);

}  // namespace ferry::rank::mpi
