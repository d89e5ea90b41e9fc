# A freeze made `close` fail with `EINTR` on FUSE

**Symptom.** A file system that uploads a file when it is closed gave that up, because the kernel told it that the caller was interrupted.

**Cause.** A stop by ptrace interrupts the call. Unlike [the others](fuse-call-interrupted.md) it cannot be made again, since the descriptor is gone.

**Fix.** The tracer looks at each thread's system call just before it stops the thread, and waits while that sleeps in `close`. After 5 s the move fails.

**Still open.** A `close` that begins in the microseconds between the look and the stop is still interrupted. ptrace has no stop that waits for the end of a call.
A flag that holds the wrappers of `close` back would only move the gap, to between the flag and the call. A count of the closes under way would close it, but `fclose` may wait
for a pipe or another thread, and a cancellation or a fork would leave the count wrong, so that the rank could never move. Neither has been built.
A second look, after the tracer has attached, would pass the test and leave the gap, between that look and the interrupt. The tracer could repeat the flush on a duplicate of the descriptor, but it would have
to take that before it knows of the close, and closing each unused duplicate is a flush too, which would upload an unfinished file.
To close a duplicate as well, so that an interrupted flush could be repeated, was tried on a small server: it then uploaded each file twice, with no move at all.

**Cost.** One more read in `/proc` for each thread and stop; not measured.

**Test.** `process/fuse-close-interrupted`. `process/fuse-close-in-the-gap` would hold the agent in the gap with strace. A rank that uses a writable FUSE mount now [needs `--accept fuse`](../file-servers.md).

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
