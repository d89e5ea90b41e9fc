# An outside reader let an outside writer take a moving `flock`

**Symptom.** With a monitor that polled for a shared lock, a second job got the exclusive one within 1 to 17 moves.

**Cause.** An upgrade of a `flock` that fails drops the shared lock. It was taken again only after a round of ptrace, and in a burst not at all.

**Fix.** The next system call takes it again. In the first second, no upgrade is repeated while `/proc/locks` shows the reader. That narrows the gap, and does not close it: a second shared lock as a guard would make every upgrade fail. The case passed once, and then failed after 23 moves on four overloaded CPUs. So the move is now [refused while an outsider has the file open](../lock-gap.md), and what ferry cannot see is a limit.

**Cost.** Readings of `/proc/locks` while a reader is awaited.

**Test.** `state/reader-lets-writer-take-lock` and `test_a_lock_that_can_be_free_does_not_move_while_an_outsider_has_its_file_open`.

**Found by.** An independent tester (a model).
