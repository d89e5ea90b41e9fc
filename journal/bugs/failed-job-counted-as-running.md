# A failed job that waited for `ferry attach` counted as running

**Symptom.** Its spare had rebooted with the only current files. `ferry recover` exited 0, and the next job ran on outdated ones.

**Cause.** Any agent that answered made the job a running one, and no holder was left to call its store stranded.

**Fix.** An agent's answer says whether the job has ended. Its owed stores then bar their first nodes, and `ferry recover` exits 1.

**Cost.** One field in a message. The user must attach before the files can be recovered.

**Test.** `returns/rerun-while-failed-job-waits-for-attach`.

**Found by.** An independent tester (a model).
