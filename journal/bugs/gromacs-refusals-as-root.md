# Two moves of GROMACS failed in one run of the applications

**Symptom.** `make applications` ran beside the reproducers, and 2 of its 54 tests failed, both as root with staged input. No result was wrong. The six tests of GROMACS with
staged input passed in the one later run.

- `gromacs-staged-root`: a move was aborted in its copy, since "/proc/13396/maps has not answered for 20 s". The retry then took the two ranks one by one, and was refused for `local-sharing`.
- `gromacs-restart-staged-root`: ranks 2 and 3 were refused twice in their prepare phase, since "the destination lacks" `ener.edr`, which rank 0 writes.

**Cause.** Neither run can be repeated, but each message has a cause that gives it on demand.

- `sharers.cpp` reads the mappings of every process that the user may see. That waits for good if the process waits for a hung disk with its mappings locked, as some reproducers do. A rank
  whose move has hung is not tried again, so its neighbour was tried alone.
- A rank notes a file only after it has created it. A neighbour's listing in between took the file for input, which the destination must have.

**Fix.** The mappings of a process with a thread in state D are read on a thread of their own, for 3 s. If they do not come, and the process can reach a file that must travel, the refusal
names it, and `--accept local-sharing` overrides that. A listing leaves out the empty files that a neighbour has open for writing, for that neighbour's move.

**Cost.** The search for sharers reads the state of every thread. The first search that meets a stuck process waits 3 s for it, perhaps in the freeze.

**Test.** `process/stuck-stranger`, `process/stuck-stranger-near-files` and `process/neighbour-is-creating-file`.

**Found by.** The tests of applications.
