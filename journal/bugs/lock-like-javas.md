# A rank with a Java process cannot move

**Symptom.** Each drain was refused for a lock on `/tmp/hsperfdata_USER/PID`, with the advice to keep that file open.

**Cause.** Java locks that file, maps it and closes it. Only the mapping holds the lock then, and without a descriptor ferry can neither release it nor take it along.

**Fix.** None was tried. The refusal now names `-XX:-UsePerfData`, with which Java makes no such file.

**Cost.** None.

**Test.** `process/lock-like-javas`, which is expected to fail.

**Found by.** A tester of the core promises.
