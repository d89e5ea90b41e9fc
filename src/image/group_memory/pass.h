// What the source says before each pass over a group's memory. The pages follow on all streams, with
// their offsets for addresses.
#pragma once

#include "image/group_memory/group_memory.h"

namespace ferry::image {

constexpr std::string_view group_memory_part_name = "group memory";

struct GroupMemoryPass {
  GroupMemoryId id = 0;
  std::uint64_t copy = 0;  // random; names this move's copy of the memory
  std::uint64_t bytes = 0;
  std::uint64_t used_bytes = 0;
  bool is_first = false;
  bool is_last = false;
  bool wants_receipt = false;
};

}  // namespace ferry::image
