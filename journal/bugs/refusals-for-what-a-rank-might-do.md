# Static programs and other jobs' System V objects refuse drains that would be right

**Symptom.** A static program that lists nothing needs `--accept listing-order`, one that names no file `--accept old-pages`, and a semaphore that another job has left `--accept ipc-objects`.

**Cause.** Each refusal is about what the rank may do after the move, and [a drain sees the same state either way](../raw-calls.md#what-is-left-and-why).

**Fix.** None. Looking for `getdents` in the program cannot help: an empty `main` that is linked statically with Debian 12's C library has it. `limits/outsiders-id-in-perl` must be refused, and differs from a harmless job only by a number in its memory.
To lift these, the calls would have to be answered after the move: by a filter for static programs, and by the drained node for System V.

**Cost.** None.

**Test.** `process/static-program-lists-nothing`, `process/static-program-names-no-served-file` and `limits/unknown-semaphore-bars-drain`, which are expected to fail.

**Found by.** An independent tester (a model).
