# After the spare's loss of power, the return destroyed the only whole versions

**Symptom.** The first node had synced copies, and the rank had not synced its own files. `ferry recover` emptied one copy, removed one and set one back, and kept nothing aside.

**Cause.** Every difference between a copy and the store counted as the group's later change.

**Fix.** If the store's agent has died and the store [shows lost writes](../early-rounds.md#a-store-that-has-lost-writes), each outdated copy is kept as `NAME.before-ferry-ID`.

A second reader (a model) found that the first signs missed a rewrite in place whose times had reached the disk without its data (`files/recover-undoes-rewrite-in-place`). They also missed a history that had lost its end (`files/recover-shortens-whole-history`). Both are signs now.

**Cost.** A job that was killed while it had a new empty file leaves such spare versions too.

**Tests.** `files/recover-destroys-whole-early-copy`.

**Found by.** An independent tester (a model).
