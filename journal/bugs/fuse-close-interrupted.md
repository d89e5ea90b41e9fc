# A freeze made `close` fail with `EINTR` on FUSE

**Symptom.** A file system that uploads a file when it is closed gave that up, because the kernel told it that the caller was interrupted.

**Cause.** A stop by ptrace interrupts the call. Unlike [the others](fuse-call-interrupted.md) it cannot be made again, since the descriptor is gone.

**Fix.** The tracer looks at each thread's system call just before it stops the thread, and waits while that sleeps in `close`. After 5 s the move fails.

**Still open.** A `close` that begins in the microseconds between the look and the stop is still interrupted. ptrace has no stop that waits for the end of a call, and no test can hit that gap at will.

**Cost.** One more read in `/proc` for each thread and stop; not measured.

**Test.** `process/fuse-close-interrupted`.
