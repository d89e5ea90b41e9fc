# A rank's parent was no process

**Symptom.** With no move, `ps -p $PPID`, `psutil.pid_exists(os.getppid())` and `pidfd_open(getppid())` failed in a rank's first process. A watchdog took its launcher for dead.

**Cause.** [The fix for a parent of 1](parent-is-process-one.md) made `getppid` give 2, which is a thread of the keeper. `/proc` lists no threads, and `ps -p` lists `/proc`.

**Fix.** The library shows that thread as a process: in its `status`, to `pidfd_open`, and in `readdir` of the rank's `/proc`, where 2 follows 1. The first fix had only the first two, and missed `ps`.
A true process with pid 2 was not tried. Every walk over a rank's processes would have to leave it out.

**Cost.** `ps` shows the keeper twice. `scandir`, `readdir_r` and `getdents64` do not list 2.

**Test.** `apps/parent-is-no-process` and `test_proc_lists_the_parent_once_before_and_after_a_move`.

**Found by.** An independent tester (a model).
