# Without `close_range`, `ferry run` hung at its start

**Symptom.** The launcher used a whole core and printed nothing. Linux before 5.9 lacks that call too.

**Cause.** The log's thread has a descriptor table of its own. The C library's `closefrom` then falls back on `/proc/self/fd`, which is the main thread's table and so never empties.

**Fix.** The thread closes what `/proc/thread-self/fd` lists.

**Cost.** None.

**Test.** `operator/launch-without-close-range`.

**Found by.** A model, which forbade system calls in turn while it fixed [`ferry check`](check-misses-forbidden-call.md).
