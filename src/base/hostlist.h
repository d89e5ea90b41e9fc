// Sets of nodes and ranks as Slurm writes them: "n[001-004,9],gpu[1-2]-ib" and "0-3,8".
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace ferry {

constexpr std::size_t hostlist_entries_max = 1'000'000;

// In the order written, with repeats and zero padding kept.
Result<std::vector<std::string>> expand_hostlist(std::string_view text);
std::string compress_hostlist(std::span<const std::string> names);

Result<std::vector<std::uint32_t>> expand_ranges(std::string_view text);
std::string compress_ranges(std::vector<std::uint32_t> numbers);  // sorted, without repeats

}  // namespace ferry
