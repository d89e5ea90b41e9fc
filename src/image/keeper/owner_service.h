// The process that answers the requests of owner_requests.h.
#pragma once

#include "base/fd.h"
#include "image/keeper/orders.h"

namespace ferry::image::keeper {

// Call this before entering the namespaces. The service ends once the result is closed.
Result<Fd> start_owner_service(const Identity& identity);

// Call this once `guest_mount` is there.
Result<> publish_owner_service(const Fd& service);

}  // namespace ferry::image::keeper
