# A detached job was on no record of a login host with its own home

**Symptom.** The job was drained and later killed. `ferry recover` on the login host exited 0, and the next job ran on outdated files. A launcher that was killed before the drain had the same effect.

**Cause.** Only an attached launcher noted stores on its host.

**Fix.** Each launch on several hosts leaves a note of its nodes. An agent that finds the note shares that directory, and strikes its node out. A launcher that sees the end removes it. For a note that is left, `ferry recover` and the check of `ferry run` ask the nodes for their logs.
A plain record at the launch was rejected, since all jobs that nobody attaches to would then have their nodes asked, also with a shared home. A note by `ferry drain` would miss the drains that nodes begin themselves. A check by the first node's agent would not reach `ferry recover`, and that node's log has no receipts.

**Cost.** A small file for each launch, and a write of one byte by each agent. After such a job, the next launch first starts an agent on each of its nodes. `ferry recover` exits 1 while a first node of it is silent, even if nothing has moved.

**Test.** `returns/detached-job-with-own-homes`, `returns/detached-job-leaves-no-record`, `returns/rerun-after-unwatched-move`, `returns/rerun-after-unwatched-failure`, `returns/rerun-after-unwatched-return`.

**Found by.** An independent tester (a model).
