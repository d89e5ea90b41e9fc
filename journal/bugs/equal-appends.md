# Equal appends on two nodes became one

**Symptom.** The script and a moved rank each appended `done`. One line came home, with status 0.

**Cause.** Equal contents counted as a return that had been done before.

**Fix.** A repeated return meets the group's own time. The same inode, grown alike but at another time, is a conflict.

**Cost.** 125 and two files, as for any two writers.

**Test.** `home/equal-appends`.

**Found by.** An independent tester (a model).
