# Comparing the rebuilt mappings with the frozen ones

## The problem

The capture read the flags that it knew, and the rebuild ignored the failure of `madvise`, `mlock` and `mseal`. So each new flag of the
kernel's, and each thing that a destination denied, was lost without a word. Guards, seals and hugetlb pages were each found that way.

## The rule

Before the commit the destination reads the rebuilt process's `smaps`, with the parser that read the frozen one's
(`memory/compare.h`). Ranges, protections, backing and flags must be equal. One table (`memory/vm_flags.cpp`) says for each flag
whether a change refuses, warns or is harmless, with the reason. A flag that is not in the table refuses, at either end.

Neighbours may have joined, since that only lets more calls succeed. A mapping that has split refuses: `mremap` would fail on it.

Files are compared by offset, and by whether the same mappings share an inode. Comparing each inode with `fstat` was rejected by
reasoning: overlayfs and btrfs may give other numbers in `smaps` than in `stat`, which would refuse every move in a container.

## What it costs

Only `smaps` shows a mapping's flags, and it first counts every page. The source avoids that with [bookmarks](state-copy.md#the-freeze-of-an-idle-rank),
and the destination now uses the same code. It places them while its mappings are still empty, and splits off a page with `MADV_DONTFORK`.

One idle Open MPI rank, on three cores of a machine at a load average of 63. Medians in milliseconds, timed inside the agents.

| | Moves | Freeze | Reading and comparing `smaps` | NUMA policies, and the source's other new calls |
|---|---|---|---|---|
| Small | 60 | 19.5 | 0.9 | 0.3 |
| 1.5 GB in small pages, plain `smaps` | 9 | 61.8 | 22.7 | 0.4 |
| **The same with bookmarks** | 9 | 30.3 | 1.3 | 0.3 |

So the checks add 6% to the shortest freezes. The small rank also spent 0.2 ms to learn that it needed no bookmark, which it no longer does.
Memory outside the eight fullest mappings, or in one whose range has changed since the pre-copy began, still costs about 15 ms a GB.

Reading the flags before the pages come would cost nothing without a pre-copy. But it would miss locks and seals, which come last, and was not built.

## What is refused, and what is not

| Case | Decision |
|---|---|
| A written, private mapping of a deleted file | Refused by name. The file's bytes beneath the written pages could be read by discarding those pages and writing them back, but on a stale NFS file both steps fail, and the source would be damaged |
| The same, for a program or library | Moves. Upgrading packages or rebuilding a model during a long run is common, and must not block every drain |
| A robust mutex held in a shared file | Refused for the moment. Clearing the thread's list before the kill would need a step after the commit at the source, and another after an abort at the destination |
| `mlockall(MCL_FUTURE)` | Warned of. [Keeping it](process-capture.md#what-does-not-move) could end the job |
| A vDSO that the destination's kernel has sealed | Refused, with the kernel's option. It could stay where it is behind a gateway, but only if the rank has nothing at that address. No such kernel was run: the test seals a process's vDSO by hand |
