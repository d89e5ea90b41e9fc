# A rank on an heir has the heir's scratch directory

**Symptom.** A TaskProlog sets `TMPDIR` to a path with the node's name. After a hand-back, the next run's rank on the heir finds no restart file, with status 0.

**Cause.** Since 97d4a2c7 a rank gets the variables of the node on which it begins. Its files are under the gone node's name.

**Fix.** None yet, and none has been tried. The record of places would have to keep the gone node's variables. 97d4a2c7 stays, since without it every rank at such a site had a wrong or no directory.

**Cost.** None.

**Test.** `sites/next-run-has-spares-scratch-name`, an expected failure.

**Found by.** An independent tester (a model).
