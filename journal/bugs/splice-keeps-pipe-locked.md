# A process that waits in `splice` keeps its pipe locked

**How it showed.** `ferry check` never ended with the `cat` of conda-forge's coreutils, on Linux 7.3. A drain of a rank with such a child was refused after 20 s, with the wrong reason that a file system had not answered.

**Cause.** That `cat` waits in `splice` from a socket into a pipe of its own, and the kernel keeps the pipe locked meanwhile. ferry asked for the pipe's size with `F_GETPIPE_SZ` before it stopped the process.
That call waits for the lock, and no signal ends the wait. We had expected any pipeline with that `cat` to be hit. It is not, since a `splice` from a pipe waits without the lock.

**Fix.** Only the freeze asks for the size. It has interrupted the `splice` by then, and nothing used the earlier answer (`process/splice-socket-to-own-pipe`, `process/splice-pipe-to-pipe`).

**Still open.** Another process that reads the locked pipe waits for the lock too, and cannot be stopped. If the freeze comes to it first, the move is aborted after 5 s (`process/splice-socket-to-pipe`).
A fix would interrupt all processes before it waits for any, and has not been tried.

A process may also splice from a socket straight into the pipe of the rank's standard error. If that pipe has unread bytes then, the agent's `read` waits for the lock, even with `O_NONBLOCK` (`process/splice-into-output`).
A fix would read each pipe in a thread, and has not been tried. Standard output is normally a terminal, and `cat` has a pipe of its own in between.
