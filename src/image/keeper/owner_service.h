// The process that answers the requests of owner_requests.h.
#pragma once

#include "base/fd.h"

namespace ferry::image::keeper {

// Call this before entering a user namespace. The service ends once the result is closed. That is
// empty if the caller is privileged, and so will need no such namespace.
Result<Fd> start_owner_service();

// Call this once `guest_mount` is there.
Result<> publish_owner_service(const Fd& service);

}  // namespace ferry::image::keeper
