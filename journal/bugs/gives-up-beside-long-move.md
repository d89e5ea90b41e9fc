# A drain gave up on a rank that only had to wait for its neighbour's move

**Symptom.** Found by reading. A rank is refused for the moment while a neighbour that shares its local files is under way in a move that it
can no longer join. If that move lasted over 1.5 s, the drain gave the rank up and exited 1.

**Cause.** `DrainTask::plan_retry` allowed four backoffs for an obstacle that passes, whatever else the drain was doing.

**Fix.** After the last backoff the rank waits for the drain's other moves to end, and is tried again.

**Cost.** One more attempt for a rank whose obstacle does not pass.

**Test.** `Drain.ARankThatMustWaitIsTriedAgainAfterItsNeighboursLongMove` in `tests/unit/protocol/drain/task_test.cpp`.

**Found by.** A developer, by reading.
