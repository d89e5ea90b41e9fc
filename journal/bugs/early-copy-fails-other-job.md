# One job's early copy ended another job with 125

**Symptom.** Two jobs of one user left a node, which rebooted. The first to end took the other's copies for a prolog's input.

**Cause.** Only a return left news for other jobs.

**Fix.** A return with a new agent reads the other jobs' lists. It leaves out a file that it has only carried, and that such a copy has replaced.

A second reader (a model) then let the model end first. The other job brought back a checkpoint that the model had removed, and ended with 125 over a file that the script had edited or the model had set back. So each return now also tells the other jobs which versions its group has given up, and they have no say about those.

**Cost.** A job that has carried an early copy of another's, which was outdated again before that job's return, may still end with 125 after a reboot.

**Tests.** `files/two-jobs-early-copy-is-conflict`, `audit/early-copy-fails-other-job`, `files/other-job-brings-old-checkpoint-back`, `files/edited-copy-fails-other-job`, `files/rollback-fails-other-job`.

**Found by.** An independent tester (a model).
