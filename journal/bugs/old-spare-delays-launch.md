# A launch waited for an old job's spare that it did not use

**Symptom.** With a `$FERRY_HOME` on each host, a job was killed before any move. Logins to its spare hung for 40 s, and so did the next launch.

**Cause.** Since d48be0ad the launch started an agent on every node of such a job.

**Fix.** None. 0fd7e6f6 asked the first nodes, and the others only if one of those was silent or a store was open. That [gave a wrong answer](reimaged-first-node-hides-store.md), and is undone. The shortcut would need a line that each first node logs at the launch.

**Cost.** None.

**Test.** `returns/old-spare-delays-launch`, an expected failure.

**Found by.** An independent tester (a model).
