# A result that a job of root's wrote outside its roots after a move stayed on the spare, with status 0

**Symptom.** A job worked in `/data/run` on the system disk, was drained, and at its end copied its result to `/data/results`. The first node lacked it, and nothing named the spare's file.

**Cause.** Only a departure read what `ferry-watch` had noted.

**Fix.** When a moved rank has succeeded, its agent reads those notes. It names each file with contents that the job has written outside the store, and gives the rank the status 125. The other ranks run on, and the store goes home as ever. The last plan of a move carries the source's mounts and the paths that stay, so that a shared disk or a declared directory does not count. For an ordinary user, the plan lists the writable files outside the roots, and those count that the user owns and that have changed since the arrival. The file is not brought home: no store has its earlier state, so a return could not tell whose version to keep.

**Cost.** A message between agents has a new field. Such a job ends with 125 also if the file is only a log, or if its first node is gone.

**Test.** `process/root-writes-result-after-move`, `returns/users-single-file-beside-root`. `process/root-leaves-no-result-on-spare` shows what does not count.

**Found by.** An independent tester (a model).

**Later.** Nothing was said in an unprivileged container, or on a node where ranks of the job began. [A walk and a second watch](../roots-of-root.md) end both (`process/root-writes-result-in-container`, `returns/roots-result-on-busy-node`).

**Still open.** Nothing is said of a removal or an empty file.
