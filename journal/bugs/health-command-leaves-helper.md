# A health command that left a helper closed every node

**Symptom.** After a minute each node was drained with "it has not ended", although the command had exited 0.

**Cause.** ferry waited for the end of the command's output, which the helper kept open.

**Fix.** It waits for the process, and then reads what the pipe has.

**Cost.** A helper that later writes to that pipe gets SIGPIPE.

**Test.** `operator/health-command-leaves-helper`.

**Found by.** An independent tester (a model).
