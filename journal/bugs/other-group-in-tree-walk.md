# `fts_read` and `group_member` did not know the user's other groups

**Symptom.** With no move, the first showed such a group as 65534, and the second denied it.

**Cause.** Both ask the kernel from inside the C library, past the wrappers.

**Fix.** `fts_read` asks again for an entry with that id, and `group_member` has a wrapper.

**Cost.** One more `stat` for each such entry.

**Test.** `home/other-group-in-tree-walk`.

**Found by.** An independent tester (a model).
