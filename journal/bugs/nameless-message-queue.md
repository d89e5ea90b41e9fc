# An open message queue without a name was taken for a deleted file

**Symptom.** `ferry status` showed no obstacle. The move failed in its copy phase, with "the input ended 20 bytes early" or a write error.

**Cause.** The kernel shows a POSIX message queue as a regular file, and the note of the queue counts only while that has its name.

**Fix.** A descriptor on the kernel's file system for queues is an obstacle.

**Cost.** One `statfs` for each open file directly below `/`.

**Test.** `test_an_open_message_queue_without_a_name_is_an_obstacle`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
