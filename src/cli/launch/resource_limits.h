// The limits that Open MPI 4's daemon sets before it starts a rank.
#pragma once

#include <string_view>
#include <vector>

#include "base/resource_limit.h"
#include "base/result.h"

namespace ferry::cli {

// The value of opal_set_max_sys_limits, such as "stacksize:unlimited,openfiles:4096" or "1".
Result<std::vector<ResourceLimit>> parse_resource_limits(std::string_view text);

}  // namespace ferry::cli
