// What ranks can share without a call that the gate would hold.
#pragma once

#include <span>

#include "image/gate/places.h"

namespace ferry::image {

struct GatedRank {
  std::uint32_t rank = 0;
  int keeper_pid = 0;
};

// Once all their gates are closed. An error says why they cannot be parted.
Result<> check_partable(std::span<const GatedRank> group, const GatePlaces& places);

}  // namespace ferry::image
