// What waits in a pipe, for taking it along to another node.
#pragma once

#include "base/fd.h"

namespace ferry {

Result<Pipe> make_pipe_of(int capacity_bytes);

// Leaves the bytes in the pipe, since its reader may yet go on here.
Result<Bytes> peek_into_pipe(int read_end);

}  // namespace ferry
