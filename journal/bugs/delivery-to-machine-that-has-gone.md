# Of two runs that ended just after a hand-back, one exited 125

**Symptom.** Its results stayed in its copy, and the script's copy-out took old ones.

**Cause.** The other run had given the machine up, and this one still delivered there.

**Fix.** A run's end takes its roles' locks, and reads the queue before it delivers.

**Cost.** The runs of a script deliver one after the other.

**Test.** `batch/runs-side-by-side-end-after-hand-back`.

**Found by.** An independent tester (a model).
