# On Linux 6.13 to 6.18, a program's guard pages became plain memory

**Symptom.** Found by reading; no such kernel was at hand.

**Cause.** Only Linux 6.19 marks the mappings that have guards, so ferry searched only threads' stacks. Before 6.15 no search shows them.

**Fix.** The preloaded library notes `MADV_GUARD_INSTALL`. All mappings of such a process are searched, and if the kernel cannot do that, the move needs `--accept guard-pages`.

**Cost.** Those kernels search such a process's page tables in the freeze; not measured. Guards from a raw system call are still missed there, which is [a limit](../harmless-changes.md).

**Test.** `MemoryLosses.GuardsThatTheProgramHasInstalledAreFoundWithoutTheKernelsHint`. The refusal on 6.13 and 6.14 has no test.

**Found by.** A developer, by reading.
