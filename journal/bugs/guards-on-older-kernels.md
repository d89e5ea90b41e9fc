# On Linux 6.13 to 6.18, a program's guard pages became plain memory

**Symptom.** Found by reading; no such kernel was at hand.

**Cause.** Only Linux 6.19 marks the mappings that have guards, so ferry searched only threads' stacks. Before 6.15 no search shows them.

**Fix.** The first fix searched all mappings only if the preloaded library had seen `MADV_GUARD_INSTALL`, and so missed raw calls. A kernel that has guards and marks no mapping now has all mappings of every process searched, which replaces the guess about stacks.
If `PAGEMAP_SCAN` knows no guards, the pagemap's entries of the pages that seem swapped are read. If that shows none although the library has seen the call, the move needs `--accept guard-pages`.

**Cost.** Those kernels search each process's page tables once more in the freeze; not measured. On 6.13 and 6.14 guards from a raw system call are still missed, which is [a limit](../harmless-changes.md).

**Untried.** A second reader (a model) notes that a guard seems swapped and cannot be read through `/proc/PID/mem`, as a try on Linux 7.3 showed. That may tell it from a page in swap on 6.13 and 6.14 too.
But the marks of write tracking also seem swapped, so the cost needs a trial on such a kernel.

**Test.** `MemoryLosses.GuardsOfRawCallsAreFoundWithoutTheKernelsHint`. The program `state/guards` now makes raw calls, and has passed in the lab on Debian's Linux 6.16.3, with `FERRY_LAB_KERNEL`. No kernel from 6.13 to 6.15 was at hand.

**Found by.** A developer, by reading.
