// What the source says of a group's memory. In a pass its pages follow on all streams, with their
// offsets for addresses.
#pragma once

#include "image/group_memory/group_memory.h"

namespace ferry::image {

constexpr std::string_view group_memory_part_name = "group memory";

// Announces a pass of the pre-copy. A rank's image has one for each memory that it holds.
struct GroupMemoryState {
  GroupMemoryId id = 0;
  std::uint64_t departure = 0;  // random; equal for the ranks that get one copy
  std::uint64_t bytes = 0;
  std::uint64_t used_bytes = 0;
  // Set if this rank's streams carry a pass: the number of those before it, on any rank's streams.
  std::optional<std::uint32_t> pass;
};

}  // namespace ferry::image
