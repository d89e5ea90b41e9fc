# nftw died of SIGSEGV after a coroutine had been freed inside a walk

**Symptom.** With no move, the job ended with 139.

**Cause.** Each walk put [a hook](walk-left-by-longjmp.md) on its stack into the thread's list of clean-ups, which then led into freed memory.

**Fix.** Only a walk on the thread's own stack gets a hook.

**Cost.** A walk that a coroutine abandons, or leaves by `longjmp`, counts for good, so that rank's moves are refused by name.

**Test.** `process/walk-in-abandoned-coroutine`.

**Ended.** The library [has its own `nftw`](../rare-wrong-results.md#listings), which needs no hook and bars no move: `process/move-after-abandoned-walk`.

**Found by.** A tester of recent fixes.
