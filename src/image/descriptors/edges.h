// Which events an epoll descriptor has already reported. A new watch reports all that its file has
// ready, and /proc does not show whether the old one had. So ferry asks for the events, and makes
// the kernel queue again those that the process has yet to see.
#pragma once

#include "base/loss.h"
#include "image/descriptors/descriptor.h"

namespace ferry::image {

// Fails if a move could repeat an event, or change their order.
Result<> check_watches(int pidfd, const std::vector<Descriptor>& descriptors,
                       const AcceptedLosses& accepted);

// Fills in Epoll::Watch::is_reported, and sorts the watches as their events are queued.
Result<> capture_edges(Tracee& frozen, int pidfd, std::vector<Descriptor>& descriptors);

// Once all files have their contents.
Result<> restore_edges(Tracee& restore_target, const std::vector<Descriptor>& descriptors);

}  // namespace ferry::image
