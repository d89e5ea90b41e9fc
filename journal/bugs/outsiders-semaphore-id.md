# The unused id of an outsider's System V object meant another one after a move

**Symptom.** A rank had read a semaphore's id from a file. Its first `semop` came after a move and failed, and the job exited 0.

**Cause.** An id that has not been used is only a number in memory.

**Fix.** If the node has an object that the user may use, a move to another kernel or IPC namespace needs `--accept ipc-objects`. The first fix asked for that only if the code's dynamic symbols
showed a call that takes an id, [which cannot be made exact](outsiders-id-beside-own.md).

**Cost.** Three reads in `/proc` before the move, and three in the freeze.

**Test.** `limits/outsiders-semaphore-id`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
