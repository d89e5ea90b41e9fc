// Another rank on the host of a process that is leaving.
#pragma once

#include <cstdint>

namespace ferry::image {

struct NeighbourRank {
  int pid = 0;  // of its keeper
  std::uint32_t rank = 0;
  bool gets_same_copy = false;  // of the local files: it is of the group, and moves along
};

}  // namespace ferry::image
