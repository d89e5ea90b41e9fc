# A launch waited for an old job's spare that it did not use

**Symptom.** With a `$FERRY_HOME` on each host, a job was killed before any move. Logins to its spare hung for 40 s, and so did the next launch.

**Cause.** Since d48be0ad the launch started an agent on every node of such a job.

**Fix.** It asks the first nodes. It calls the others only if one of those is silent, or a store is open.

**Cost.** Two rounds of calls if a store is open. A spare that is off still costs that launch about 10 s, in the call that asks whether the job runs.

**Test.** `returns/old-spare-delays-launch`.

**Found by.** An independent tester (a model).
