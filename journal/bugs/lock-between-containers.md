# A lock barred every move between containers

**Symptom.** Two nodes were containers of one machine, over one FUSE mount. A rank that held a lock there was refused: another process had locked the file.

**Cause.** [The fix](lock-on-other-copy.md) told kernels apart by their boot ids, and a container can have its own.

**Fix.** It reads the boot id from the `/proc` that the rank's keeper has mounted, which no container covers.

**A first fix** went by the instant at which the kernel started: the time of day minus the monotonic clock. Each step of the time of day changes that,
and a virtual machine's is stepped often. A move was then refused with "another process has locked", in three unit tests and six system tests of one run.
No other identity in ferry is made of a clock. `image_with_stepped_clock` runs the tests of locks under a clock that is stepped at each reading.

**Test.** `process/lock-between-containers`.

**Found by.** The audit.
