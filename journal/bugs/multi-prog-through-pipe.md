# The file of `--multi-prog` was read twice

**Symptom.** `ferry srun --multi-prog <(...)` without a number of tasks said that rank 0 had no program.

**Cause.** Counting the ranks had emptied the pipe.

**Fix.** The file is read once, with the line.

**Cost.** None.

**Test.** `control/multi-prog-through-pipe`.

**Found by.** An independent tester (a model).
