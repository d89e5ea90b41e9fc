# On an overlay over a tmpfs, a write through a mapping was lost

**Symptom.** After the move the rank read the old contents, or the new ones never came home. Every status was 0.

**Cause.** Such a write sets no time. ferry knew that of a tmpfs, but `statfs` names only the overlay.

**Fix.** On an overlay, a move trusts a file's times only if it answers `FIEMAP`, as a disk does. A return reads all files there.

**Cost.** A return from any overlay reads the whole copy. On one over a tmpfs, each pass does.

**Test.** `sites/mapped-write-during-copy` and `mapped-write-on-diskless-node`.

**Found by.** An independent tester (a model).
