// Completes partial transfers. A freeze makes a blocking read or write on a pipe or socket return
// early, if it has already transferred any bytes. The same goes for copies within the kernel, and
// for reads of zeros and random bytes.
#pragma once

#include "image/threads/trampoline.h"

namespace ferry::image {

// If the thread has stopped in such a call, makes it transfer the rest when it runs again. If the
// transfer was short for another reason, the rest fails and the result stays the same.
Result<> continue_transfer(const StoppedCall& call);

}  // namespace ferry::image
