// Lets one interrupted thread go on, while the rest of its process runs. Only for use on a Tracer's
// thread.
#pragma once

#include "image/threads/interrupted_call.h"

namespace ferry::image {

// Waits for its stop, and keeps that from showing in its call.
Result<> release_lone_thread(int pid, int thread, const Stop& stop);

}  // namespace ferry::image
