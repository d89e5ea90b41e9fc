# `--time=UNLIMITED` did not lift an earlier limit

**Symptom.** `ferry srun --time=0:02 --time=UNLIMITED` ended the job after 2 s.

**Cause.** Each `--time` became a `--timeout` at once, and one without a limit became nothing.

**Fix.** Only the last counts, once the line has been read. That holds for `--time=0` too.

**Cost.** None.

**Test.** `control/unlimited-time-after-a-limit`.

**Found by.** An independent tester (a model).
