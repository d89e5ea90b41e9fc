# A holder that was silent during the return ended a successful job with 125

**Symptom.** A job had succeeded, and its files were going home. Their holder was cut off or paused for 20 s. The launcher exited 125, and the result waited for `ferry recover`.

**Cause.** The launcher called each holder once, and a call gives up after 5 s.

**Fix.** After a success, the first launcher says that it waits, and asks a silent holder of a used store again until the node timeout has passed.

**Failed attempt.** At first only a timeout counted as silence. If the cut ended just after a call had failed with "no route", a second agent found the store locked, and the wait ended: 4 runs of 8.

**Cost.** If that holder is gone for good, status 125 comes a node timeout later. An interrupt ends the wait.

**Still open.** `ferry attach` asks once, since the job may have ended long ago. So does a launcher whose job has a node outside its Slurm allocation, since heirs are chosen for all holders at once.
Both exit 125 and lose nothing. The wait takes the node timeout of the launch, even after `ferry set`.

**Test.** `returns/holder-silent-during-return`, `returns/cut-heals-during-call-to-holder` and `returns/holder-paused-during-return`. `returns/holder-lost-during-return` guards the limit.

**Found by.** An independent tester (a model).
