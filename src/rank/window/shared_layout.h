// Where the parts of a shared window lie in its memory. The headers of all parts come first, and
// the parts follow from the next page on, in the order of their ranks.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "rank/window/region.h"

namespace ferry::rank::window {

// What one rank asks for.
struct SharedPart {
  std::uint64_t bytes = 0;
  std::uint32_t alignment = 1;  // a power of two
  bool allows_gaps = false;
};

struct SharedLayout {
  // Parts follow each other without a gap, unless all allow gaps. Each then starts on a page.
  // Nothing if no address space could hold them.
  static std::optional<SharedLayout> of(std::span<const SharedPart> parts);

  std::vector<Region> regions_at(std::byte* start) const;

  std::vector<std::uint64_t> offsets;  // by rank
  std::uint64_t bytes = 0;
  std::uint64_t alignment = 0;  // that the memory must have
};

}  // namespace ferry::rank::window
