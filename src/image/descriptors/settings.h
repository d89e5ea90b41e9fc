// What fcntl sets for an open file, and /proc does not show. The process itself asks and sets,
// since an owner's id is that of its own namespace.
#pragma once

#include "image/descriptors/descriptor.h"

namespace ferry::image {

// Fails if the descriptor makes the kernel send signals, for which a new one would have no cause.
Result<> check_raises_no_signals(const FdInfo& seen);

Result<> capture_settings(Tracee& tracee, std::vector<Descriptor>& descriptors);
void restore_settings(Calls& calls, const Descriptor& descriptor);

}  // namespace ferry::image
