// Whether this host can run a process, found out while that still runs at its source.
#pragma once

#include "image/image.h"

namespace ferry::image {

// An error names what does not fit.
Result<> check_fit(const Requirements& requirements);

// Likewise, once there is a blank process. This raises its limits.
Result<> check_host(const HostNeeds& needs, const Process::State& blank);
Result<> check_thread_ids_fit(const Requirements& requirements, const Kept& blank);

}  // namespace ferry::image
