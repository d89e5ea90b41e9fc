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

## What is refused, and what is not

| Case | Decision |
|---|---|
| A written, private mapping of a deleted file | Refused by name. The file's bytes beneath the written pages could be read by discarding those pages and writing them back, but on a stale NFS file both steps fail, and the source would be damaged |
| The same, for a program or library | Moves. Upgrading packages or rebuilding a model during a long run is common, and must not block every drain |
| A robust mutex held in a shared file | Refused for the moment. Clearing the thread's list before the kill would need a step after the commit at the source, and another after an abort at the destination |
| `mlockall(MCL_FUTURE)` | Warned of. [Keeping it](process-capture.md#what-does-not-move) could end the job |
| A vDSO that the destination's kernel has sealed | Refused, with the kernel's option. It could stay where it is behind a gateway, but only if the rank has nothing at that address. No such kernel was run: the test seals a process's vDSO by hand |
