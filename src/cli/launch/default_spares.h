// Spares that the launch line has not asked for are only those that it does not need.
#pragma once

#include <functional>

#include "cli/launch/mapping.h"

namespace ferry::cli {

// Takes spares from `nodes` until `map` gives the line the ranks that it would have without any.
Result<Mapping> map_beside_default_spares(const RunOptions& options, Nodes& nodes,
                                          const std::function<Result<Mapping>()>& map);

}  // namespace ferry::cli
