# A killed agent, or the next agent after a loss of power, deleted a rank's temporary files

**Symptom.** A rank had a restart file in the `TMPDIR` that ferry had supplied. It was gone after its agent was killed. After a
loss of power it was still there, until the next job on that node deleted it. `mpirun` leaves it.

**Cause.** The keeper kept the files only if the agent told it that the rank had ended, and an agent that started removed every
orphaned directory.

**Fix.** From the moment a rank runs on a node until it has moved on, its keeper keeps the files. If nobody knows how the rank
has ended, they may be a stale copy, so they are set aside together in `ferry-left-ID`. So are orphans.

**Cost.** After such a failure the files take up room until somebody removes them.

**Test.** `process/tmpdir-of-killed-agent` and `process/tmpdir-after-power-loss`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
