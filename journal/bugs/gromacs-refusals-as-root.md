# Two moves of GROMACS failed in one run of the applications

**Symptom.** `make applications` ran beside the reproducers, and 2 of its 54 tests failed, both as root with staged input. No result was wrong. The six tests of GROMACS with
staged input passed in the one later run.

- `gromacs-staged-root`: a move was aborted in its copy, since "/proc/13396/maps has not answered for 20 s". The retry then took the two ranks one by one, and was refused for `local-sharing`.
- `gromacs-restart-staged-root`: ranks 2 and 3 were refused twice in their prepare phase, since "the destination lacks" `ener.edr`, which rank 0 writes.

**Cause.** Not known. For the first: `sharers.cpp` reads the mappings of every process that the user may see, and some reproducers keep processes waiting for a
hung disk. Whose pid that was is not on record.

**Fix.** None yet.

**Cost.** None yet.

**Test.** None shows them on demand.
