// The variables by which a scheduler describes an allocation.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::scheduler {

std::string variable(const char* name);  // empty if unset

// "72(x2),36" is 72, 72 and 36.
Result<std::vector<std::uint32_t>> expand_counts(std::string_view text);
std::string compress_counts(std::span<const std::uint32_t> counts);

}  // namespace ferry::scheduler
