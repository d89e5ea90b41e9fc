// Shares work on files among a few threads.
#pragma once

#include <functional>

#include "base/result.h"

namespace ferry::image::local {

// Calls `work` for each index below `count`, and stops at the first error. The threads are under
// the caller's HangWatch.
Result<> for_each_in_parallel(std::size_t count, const std::function<Result<>(std::size_t)>& work);

}  // namespace ferry::image::local
