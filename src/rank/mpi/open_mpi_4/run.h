#pragma once

#include <cstdint>

namespace ferry::rank::mpi::open_mpi_4 {

// A stretch of memory, counted from a datatype's origin.
struct Run {
  std::int64_t offset = 0;
  std::uint64_t bytes = 0;
};

}  // namespace ferry::rank::mpi::open_mpi_4
