// Amounts of data as people write them.
#pragma once

#include <cstdint>

#include "base/result.h"

namespace ferry::cli {

// In bytes a second, from "1250MB/s", "1.5GiB/s", "10Gbit/s", "10Gbps", "100M" or a plain number.
Result<std::uint64_t> parse_bandwidth(std::string_view text);

std::string format_bytes(std::uint64_t bytes);

}  // namespace ferry::cli
