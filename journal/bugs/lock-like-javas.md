# A rank with a Java process cannot move

**Symptom.** Each drain was refused for a lock on `/tmp/hsperfdata_USER/PID`, with the advice to keep that file open.

**Cause.** Java locks that file, maps it and closes it. Only the mapping holds the lock then, and without a descriptor ferry can neither release it nor take it along.

**Fix.** The destination maps the file from a descriptor that it keeps, and queues for the lock with that. See [the decision](../daemons-and-runtimes.md).

**Cost.** None.

**Test.** `process/lock-like-javas`.

**Found by.** A tester of the core promises.
