// srun's file of programs, with lines such as "0-3,7 ./ocean --member %o".
#pragma once

#include <cstdint>
#include <vector>

#include "base/result.h"

namespace ferry::cli {

struct MultiProgTask {
  std::vector<std::string> arguments;  // with %t and %o replaced
  std::uint32_t line = 0;              // among those that name a program

  bool operator==(const MultiProgTask&) const = default;
};

// One more than the highest rank that the file names.
std::uint32_t count_named_ranks(std::string_view text);

// One for each rank.
Result<std::vector<MultiProgTask>> parse_multi_prog(std::string_view text, std::uint32_t ranks);

}  // namespace ferry::cli
