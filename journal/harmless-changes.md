# Five changes that a move makes, and that are limits

These were listed among the wrong results. None loses data, or changes the result of a program that gives the same result in any two runs and does not rely on
a call's failure. To refuse the moves that they can affect would bar nearly all moves. So the manual lists them under "What a move does not keep".

## `linkat` can name a file from `O_TMPFILE` again

It needs a file that has got a name behind the wrapper's back, and has lost it. [The kernel hides the flag](bugs/nameless-file-named-twice.md) that then forbids another.
The only difference is that a `linkat`, which the program itself makes, succeeds in place of `ENOENT`. It gives the name that was asked for to the file that was named, with its
contents. `linkat` never replaces a name, so no other file is touched. A program that does not make that call sees nothing.

Its case demanded the failure, and is removed. `limits/nameless-file-named-twice` still holds the C library's call to it.

## CPU time in `/proc`, `f_fsid` and file handles

[No call sets](bugs/cpu-time-in-proc.md) a process's CPU time. That time differs between any two runs, so no reproducible result can depend on it. The C library's clocks go on. A program that budgets by
`/proc` can run longer than it meant to. `f_fsid` and file handles describe the node's file system, and differ likewise if `mpirun` places the rank on another node.
Only root can open a file by its handle.

Its case demanded that `/proc` go on, and is removed.

## A twin's reads can be seen

A twin [opens files for reading only](bugs/twin-reads-are-real.md), so their contents and their times of change stay. What shows is what any reader causes, such as a backup or `cat`: an event of inotify, a time of access, and the
recall of a write lease. The holder of a lease must already cope with that at any moment, and the kernel makes the reader wait until it has written its data out.
`--method pre-copy` starts no twin.

`test_a_twins_read_shows_as_any_readers_would_and_changes_nothing` checks that the read shows, that the file is unchanged, and that the job's result is right.

## `mremap` succeeds over mappings that were apart

The destination [may join neighbours](bugs/mremap-over-strangers.md) that the source's kernel had kept apart. An `mremap` over both then does what the program asked for, and moves the right bytes.
An undisturbed run can show that too. Three adjacent mappings grew as one if the outer two were first touched after the middle one was made, and failed if before, so two threads' timing decides.

## Guard pages from a raw system call, on Linux 6.13 and 6.14

A guard page has no contents, and its only effect is `SIGSEGV` on an access. After the move it is [a page of zeros](bugs/guards-on-older-kernels.md). A program that never touches it cannot tell. One that does would have
crashed, or is built to catch that signal; only the latter can compute something else, and it must have bypassed the C library's `madvise`. Guards that the C library installs are kept or refused.

There is no test, for want of such a kernel.
