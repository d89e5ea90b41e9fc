# A rank's peak missed a brief child that left no note

**Symptom.** A move to a node without room for that peak was not refused. The child was a fork, was static, or ended by `_exit` or a signal.

**Cause.** Only a program that called `exit` [left a note](peak-in-brief-child.md). And in a rank's first second a note was not added to the rank's own size.

**Fix.** The parent leaves one when it has waited. The kernel gives it the child's mark, which starts at the parent's own size, and the child's page faults.
The note has what the mark exceeds the parent's by, or else its faults, up to the mark. A script's faults add up, so they do not count for a child that has waited often and has used over a second of CPU time.

**Still open.** Such a child counts too little if it has huge pages, since each is one fault. A child that no process with the library waits for counts nothing. To take the mark alone would double
the peak of every rank that has called `system`.

**Cost.** Two more system calls for each wait. A brief script counts with the faults of all its commands, and so can seem as large as the rank. The library exports `wait`, `waitid`, `waitpid` and `pclose`.

**Test.** `memory/peak-in-brief-fork` and `memory/peak-in-killed-helper`. `memory/peak-in-helpers-huge-pages` is expected to fail.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.

**Since then.** [A bound from the kernel's counters](../booking-memory.md) has replaced the samples and the notes.
