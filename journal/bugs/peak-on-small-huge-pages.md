# On a kernel with 16 KiB huge pages, a helper's peak got the job killed after a drain

**Symptom.** A rank's helper took 500 MiB for a moment. A drain put the rank on a node without that room, and the OOM killer ended the job.
The machine had `always` in `/sys/kernel/mm/transparent_hugepage/hugepages-16kB/enabled`.

**Cause.** The [bound on an ended child's memory](../booking-memory.md) took each page fault for one page, or for a huge page of 2 MiB if the machine had freed any. There a fault brings four pages, so the bound was a quarter of the truth.
A program's note had its true mark, but cut it down to the number of faults.

**Fix.** The agent reads the largest size below 2 MiB that the kernel always uses, and counts each fault as that. The note has the mark uncut.

**Cost.** On such a kernel, a child that leaves no note can count several times too much, since a fault that copies a page or maps a file brings less. Other kernels count as before.
Sizes that are set to `madvise` still count as one page.

**Test.** `memory/peak-in-brief-child` and `memory/peak-of-long-static-helper`, on such a kernel. On any kernel, `FaultBytes.*` and `EndedPrograms.*`.

**Found by.** A developer (a model), who ran the suite on a new machine.
