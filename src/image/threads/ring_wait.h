// io_uring_enter's wait for completions. A stop ends that wait, but the call reports EINTR only if
// it has submitted nothing and the ring has no completion at all.
#pragma once

#include "image/threads/trampoline.h"

namespace ferry::image {

// If the thread has stopped at the end of such a call, makes it wait again and then return the same
// result. If the wait was over anyway, then the second one ends at once.
Result<> continue_ring_wait(const StoppedCall& call);

}  // namespace ferry::image
