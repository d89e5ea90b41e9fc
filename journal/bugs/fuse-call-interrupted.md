# A freeze made `fopen` fail with `EINTR` on FUSE

**Symptom.** A program without signal handlers got `EINTR` from a file system that honours interrupts.

**Cause.** A stop by ptrace makes the kernel send `FUSE_INTERRUPT`. Only 16 calls were restarted.

**Fix.** Every call that has ended with `EINTR` at the stop is restarted, unless a handler runs first. `close` cannot be, so the freeze [waits for it](fuse-close-interrupted.md).

**Cost.** None.

**Test.** `process/fuse-call-interrupted`.

**Found by.** The reviews of 0432b01.
