# Of several kept copies, an old one got the name

**Symptom.** After a restart chain had left four kept copies and the disk was replaced, `ferry recover` gave the restart file an early run's contents.

**Cause.** A second delivery only adds files, and jobs were taken in the order of their random ids.

**Fix.** Records are taken latest first, by the times of their files, and a holder sends kept copies in the order of their jobs' starts, latest first.

**Cost.** None. `--job` can still force another order, which gives a conflict and status 1.

**Test.** `returns/oldest-kept-copy-gets-the-name`.

**Found by.** An independent tester (a model).
