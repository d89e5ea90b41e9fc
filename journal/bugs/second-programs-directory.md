# Of several programs on a node, only the first one's directory travelled

**Symptom.** Two parts of a job of root's had working directories of their own under `/opt`. After a drain, the second read the spare's old input, with status 0.

**Cause.** The group's scope was made from the part of its lowest rank.

**Fix.** It also has the working directory, `TMPDIR` and credentials of every part that began on that node.

**Cost.** None.

**Test.** `home/second-programs-directory`.

**Found by.** An independent tester (a model).
