// Pipes and their kin. A move takes the bytes that wait in one to another node.
#pragma once

#include "base/fd.h"

namespace ferry {

Result<Pipe> make_pipe_of(int capacity_bytes);

// A pseudo-terminal that changes no byte. Its master is the end to read.
Result<Pipe> make_terminal();

bool has_writer(const Fd& read_end);  // false for an empty Fd

// A new pipe with the first `count` bytes that wait in this one.
Result<Pipe> copy_pipe(int read_end, int count);

// Leaves the bytes in the pipe, because the move may abort and the reader continue here.
Result<Bytes> peek_into_pipe(int read_end);

}  // namespace ferry
