# A detached job is on no record of a login host with its own home

**Symptom.** The job was drained and later killed. `ferry recover` on the login host exited 0, and the next job ran on outdated files.

**Cause.** Only an attached launcher notes stores on its host.

**Fix.** None yet, and none was built. A record at the launch would outlast every job that nobody attaches to, and would list no store. A note by `ferry drain` would miss the drains that nodes begin themselves. `ferry recover --host` finds the store.

**Cost.** None.

**Test.** `returns/detached-job-with-own-homes`, which is expected to fail.

**Found by.** An independent tester (a model).
