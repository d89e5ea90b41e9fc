# nftw died of SIGSEGV after a coroutine had been freed inside a walk

**Symptom.** With no move, the job ended with 139.

**Cause.** Each walk put [a hook](walk-left-by-longjmp.md) on its stack into the thread's list of clean-ups, which then led into freed memory.

**Fix.** Only a walk on the thread's own stack gets a hook.

**Cost.** A walk that a coroutine abandons, or leaves by `longjmp`, counts for good, so that rank's moves are refused by name.

**Test.** `process/walk-in-abandoned-coroutine`.
`process/move-after-abandoned-walk` is expected to fail.

**Found by.** A tester of recent fixes.
