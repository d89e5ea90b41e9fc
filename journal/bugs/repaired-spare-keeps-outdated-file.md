# A repaired spare kept its former place's files when it became an heir

**Symptom.** A machine was replaced, repaired, and came back as a spare. It inherited the files of a node that was off, and its own old restart file kept the name.

**Cause.** [The fix for successors](repaired-machine-keeps-outdated-file.md) used the seal that a return reads for its receipt. An heir gives no receipt, so it read none.

**Fix.** Each heir reads its own seal of that job.

**Cost.** One more `open` for each root.

**Test.** `tools/repaired-spare-keeps-outdated-file`.

**Found by.** An independent tester (a model).
