# A lock barred every move between containers

**Symptom.** Two nodes were containers of one machine, over one FUSE mount. A rank that held a lock there was refused: another process had locked the file.

**Cause.** [The fix](lock-on-other-copy.md) told kernels apart by their boot ids, and a container can have its own.

**Fix.** It goes by the instant at which the kernel started.

**Cost.** If the clock is set during such a move, the move is tried again.

**Test.** `process/lock-between-containers`.

**Found by.** The audit.
