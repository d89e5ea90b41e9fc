// Another rank on the host of a process that is leaving.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/fd.h"

namespace ferry::image {

struct NeighbourRank {
  enum class Plan : std::uint8_t {
    stays,
    leaves_separately,  // in this attempt; the next may take both together
    accompanies,        // to the same destination; the hosts can commit both moves together
  };

  int pid = 0;
  std::uint32_t rank = 0;
  Plan plan = Plan::stays;
};

struct LocalNeighbour : NeighbourRank {
  std::vector<std::string> left_paths;   // from Process::left_paths()
  std::shared_ptr<const Fd> held_notes;  // only if it has exited; it has no pid then
  bool began_together = true;            // on one host
};

}  // namespace ferry::image
