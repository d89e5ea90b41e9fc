# A gone node's files took a name that a job of ferry 0.2 was using

**Symptom.** After an upgrade a new job ended on the old job's node, with its first node off. The old job then read the new one's file as its input.

**Cause.** Only this release's agents show that their ranks use the real paths.

**Fix.** Each agent also shows that it would tell. One of the same user that serves a job without that mark counts as using them.

**Cost.** One descriptor in each agent.

**Test.** `returns/settling-under-old-job`, with `OLD_FERRY`.

**Found by.** An independent tester (a model).
