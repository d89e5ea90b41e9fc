// The two components that ferry adds to Open MPI: point-to-point ("pml") and one-sided ("osc").
#pragma once

#include "rank/mpi/open_mpi_4/internals.h"

namespace ferry::rank::mpi::open_mpi_4 {

const mca_base_component_t* point_to_point_component();
const mca_base_component_t* one_sided_component();

mca_base_component_t component_header(std::string_view framework, int framework_version);

// For the many hooks that ferry has no use for.
template <class... Arguments>
int succeed(Arguments... /*arguments*/) {
  return MPI_SUCCESS;
}

}  // namespace ferry::rank::mpi::open_mpi_4
