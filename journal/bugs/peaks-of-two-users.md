# Under `hidepid`, two users' jobs booked the same memory

**Symptom.** A drain put peaks of 1,220 MiB on a node with 900 MiB. No release had this bug.

**Cause.** Since cd8ade1b, the claim of a process that an agent could not see counted as 0.

**Fix.** That change is undone, and every claim counts. A job that is killed for memory is worse than a drain that is refused.

**Cost.** Another user can [refuse drains with a false claim](stranger-claims-memory.md) again.

**Test.** `memory/peaks-of-two-users`.

**Found by.** An independent tester (a model).
