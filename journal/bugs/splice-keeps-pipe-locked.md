# A process that waits in `splice` makes a move hang

**How it showed.** `ferry check` never ended with the `cat` of conda-forge's coreutils, on Linux 7.3.

**Cause.** That `cat` waits in `splice` from a socket into a pipe of its own, and the kernel keeps the pipe locked meanwhile. ferry asks for the pipe's size with `F_GETPIPE_SZ` before it stops the process.
That call waits for the lock, and no signal ends the wait.

**State.** `ferry check` now runs `cat -v`, which does not splice. The inspection in `src/image/descriptors/pipes.cpp` is unchanged, so a rank with such a process is expected to hold up its move until data arrives. That has no test.
