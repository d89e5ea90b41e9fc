# A daemon's log refused an ordinary user's drain

**Symptom.** Root appended to a file in a directory with the mode 777 that only the first node had. The job never touched it, and its drain was refused.

**Cause.** Since 1b2cd018 any change to a file of root's there counted as the job's use.

**Fix.** The store lies [outside its root](../stores-outside-roots.md), so the spare need not have that directory. Earlier, b068eaad tried this: A change counts only if the user may write the file, or the directory's names have changed.
But input that root had rewritten in place then stayed behind, and the rank read the spare's old version (`returns/staged-input-rewritten-before-drain`). That is worse, so it is undone.

**Cost.** The log travels, and its copy takes room.

**Test.** `returns/daemons-log-refuses-move`.

**Found by.** An independent tester (a model).
