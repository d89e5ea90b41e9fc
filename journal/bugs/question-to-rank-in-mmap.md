# A question about a nameless file stopped an agent whose rank hung in mmap

**Symptom.** One rank waited for a file server within `mmap`. A rank on another node, which had a nameless file on a file server open, was drained.
The first rank's agent fell silent, and the job stopped with 125.

**Cause.** `Fences::answer` read `/proc/PID/maps` on the event loop, and that waits for the lock on the rank's address space.

**Fix.** The look runs under `unless_blocked`. If it is blocked the node does not answer, so only the move fails.

**Cost.** A thread for each rank and such question.

**Test.** `control/question-to-rank-in-mmap`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
