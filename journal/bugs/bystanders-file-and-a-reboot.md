# After a drain and a reboot, a bystander's file ends the job with 125

**Symptom.** Another program of the user's renews a state file by a rename, during the job and again after the drained node's reboot. The job has never touched it. It ends with 125, and the outdated duplicate is called the job's version. Nothing is lost.

**Cause.** On a node with a new agent, a later version in another inode may be input that a prolog has staged over the job's output. Nothing records who wrote a file.

**Fix.** None is possible: this is [a tie](../ties.md), and a limit. dd721315 let such a file keep its name outside the job's working and declared directories, if the group had changed nothing in its directory since it left. That also mended `returns/two-jobs-leave-in-turn-before-reboot`.
But a job that begins in a shared directory and has written its restart file on scratch fits that too. A prolog's old file then kept the name, with status 0 (`returns/restaged-in-ranks-own-scratch`, `returns/restaged-behind-linked-work-directory`). A wrong answer is worse than a false 125, so it is undone. The last exception, for a later version in the same inode, is gone for the same reason (`returns/new-output-staged-over`).

**Cost.** None.

**Test.** `returns/bystanders-file-and-a-reboot` expects both versions, and 125.

**Found by.** An independent tester (a model).
