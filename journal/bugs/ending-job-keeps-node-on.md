# A run that ended with its drain kept the node on

**Symptom.** A drain exited 1, and said that its node must stay on for "a job of yours under another group, or in another container". There was no other job.

**Cause.** The agent lists the marks of duties in `/proc`, and then their sockets. In between, it began to send the ended run's files home, which is a duty of its own, and took that socket for a stranger's. It also saw only the first mark of a process that has two.

**Fix.** A socket's name has a token of its process, and a search passes over its own. All marks of a process are listed.

**Test.** `user/ending-job-keeps-node-on`.

**Found by.** Two tests of applications. An independent tester (a model) traced it.
