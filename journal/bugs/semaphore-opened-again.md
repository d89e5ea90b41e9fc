# `sem_open` of an open name gave another address after a move

**Symptom.** POSIX promises the same address. Posts were still seen.

**Cause.** glibc knows its open semaphores by their files' raw device and inode, in a private tree.

**Fix.** The preloaded `sem_open` keeps a list by name. If glibc gives a new address for a known name, and `/proc/self/maps` shows one file at both, it closes the new one and returns the old. The name alone would not do, since it may have been unlinked and made again.

**Cost.** A lock and a walk of that list in `sem_open` and `sem_close`.

**Test.** `apps/semaphore-opened-again`, `test_a_semaphore_that_was_opened_on_two_nodes_lasts_until_its_second_close`.

**Found by.** An independent tester (a model).
