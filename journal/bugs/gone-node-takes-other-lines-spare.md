# A gone node used up the spare of a line that never had it

**Symptom.** A model on other nodes spread onto its spare, and a rank found no restart file.

**Cause.** All gone nodes of the allocation were subtracted from `--spares`.

**Fix.** A line loses a spare only if that is gone, or takes a place in the line.

**Cost.** None.

**Test.** `sites/gone-node-takes-other-lines-spare`.

**Found by.** An independent tester (a model).
