# After a reboot, another job's outdated duplicate is called the job's

**Symptom.** Two jobs were drained from one node, which rebooted with its disk intact. One ended with 125, and its stale duplicate of the other's file was kept beside that file.

**Cause.** A node with a new agent cannot tell a file that the other job has brought home from input that a prolog has staged again, so it keeps both.

**Fix.** None yet, and none was built. The node would have to remember what each job has brought home, across agents. No version is lost.

**Cost.** None.

**Test.** `returns/two-jobs-and-a-reboot`, which is expected to fail.

**Found by.** An independent tester (a model).
