# A first node that had lost its log hid a store

**Symptom.** With a `$FERRY_HOME` on each host, a job ended with no launcher. Its drained first node was installed anew, or the disk with its records had turned read-only. The next job read the old files with status 0, and `ferry recover` then found no record.

**Cause.** Since 0fd7e6f6 a launch asked the spares only if a first node was silent or told of a store. An answer with no log counted as proof that nothing had left.

**Fix.** 0fd7e6f6 is undone. The launch asks every node of such a job.

**Cost.** [A launch waits for an old job's spare](old-spare-delays-launch.md) again.

**Test.** `returns/reimaged-first-node-hides-store`, `returns/read-only-first-node-hides-store`.

**Found by.** An independent tester (a model).
