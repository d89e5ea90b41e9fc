// A blocking transfer through a pipe or socket returns early at a freeze, once it has moved
// anything.
#pragma once

#include "image/trace/tracee.h"

namespace ferry::image {

// If the thread has stopped in such a call, has it transfer the rest when it is let go. Where the
// transfer was short for another reason, the rest fails and the result stays the same.
Result<> continue_transfer(const RemoteMemory& memory, Registers& registers, int pidfd);

}  // namespace ferry::image
