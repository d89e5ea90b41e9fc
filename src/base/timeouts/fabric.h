// The link on libfabric.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// The longest sleep of a rank with links on libfabric. A provider moves data only while it is
// polled, and not every provider has a descriptor to wait on.
constexpr Duration fabric_sleep = 1ms;

}  // namespace ferry::timeouts
