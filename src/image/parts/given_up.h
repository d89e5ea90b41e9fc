// For the parts whose state the rank's library gives up before the freeze, and makes anew
// afterwards.
#pragma once

#include "image/state_part.h"

namespace ferry::image {

inline bool has_closed_links(const Inspection& found, const TreeMember& member) {
  return found.is_frozen() && member.is_main;
}

class GivenUp : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  // Nothing is built. The comparisons of descriptors and mappings would find any that were.
  Result<> verify() override { return {}; }
};

}  // namespace ferry::image
