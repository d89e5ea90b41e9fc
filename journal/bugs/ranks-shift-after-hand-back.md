# After a hand-back, the next job's ranks read each other's restart files

**Symptom.** "rank 1 reads tile 2", with status 0.

**Cause.** The next launch dropped the gone node and closed the gap.

**Fix.** The launcher notes for the allocation which spare has got each gone node's files, and later launches put it in that node's place. If the files went to a node with ranks of its own, the others keep their places while there are spares, but that rank does not find its files.

**Cost.** A small file in `$FERRY_HOME/returns`.

**Test.** `control/ranks-shift-after-hand-back`, `sites/next-run-after-hand-back`.

**Found by.** An independent tester (a model).
