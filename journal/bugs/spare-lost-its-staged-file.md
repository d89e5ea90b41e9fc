# A node that a rank has left lacks a staged file (open)

**Symptom.** In two runs of NWChem's restart with staged input, on a crowded machine, a drain found no destination. Both spares lacked `water.db`. The job ran on.

**Cause.** Rank 0 had updated that file, and had passed through both nodes. A move renames the copy that it leaves, since it is out of date. The other node's ranks work beside their own, unchanged copy, and a destination must look the same.

**Fix.** None was tried. The original's contents are gone, so the unchanged copy would have to travel although no rank has used it. The refusal names the file, and says to copy it there.

**Cost.** None.

**Test.** `process/spare-lost-its-staged-file` failed until the end below. `make applications` meets it only with some sequences of drains.

**Ended.** A spare needs no staged file: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** `make applications`.
