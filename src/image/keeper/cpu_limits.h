// The soft RLIMIT_CPU of processes that have moved. The new kernel counts from zero, and children
// would inherit a lowered limit. So the keeper does in time what the kernel would do late: it sends
// SIGXCPU and adds a second to the limit, which the kernel's own count then never reaches.
#pragma once

#include <vector>

#include "image/keeper/orders.h"

namespace ferry::image::keeper {

class CpuLimits {
 public:
  void watch(const std::vector<StartTime>& arrived);

  // Returns the time until the next call, if one is needed.
  std::optional<Duration> enforce();

 private:
  std::vector<StartTime> processes_;  // with their start times on this host
};

}  // namespace ferry::image::keeper
