# A smaller node took a rank whose peak was a file in memory

**Symptom.** A rank had had 500 MiB in `/dev/shm`, and a spare with 300 MiB took it. When the file came again, the kernel killed the spare's agent.

**Cause.** The bound on a rank's past use is the least of three figures. The processes' marks lack files in a tmpfs, and so they won.

| Option | Verdict |
|---|---|
| The bytes that the rank has written, from `/proc/PID/io` | A true bound, but it counts pipes and file servers, so most ranks would be refused by every smaller node |
| The sizes of the rank's open files in each round | It misses a file that is closed between its uses, and costs a call for each descriptor |
| The machine's `Shmem` | Other users' files would refuse moves |
| **`shmem` of the control group that limits the node** | Chosen. It is one more file to read in a round |

**Fix.** What that figure has fallen from its highest is added to the ranks' present sizes, in equal shares, and counts if that is above their marks. At first it was added to the marks, which counted freed shared memory twice (`memory/freed-shared-memory-counts-twice`). It also counted what an arrival that was called off had freed, so the count now begins anew after each arrival (`memory/cancelled-arrival-raises-peak`).

**What is left.** A node without a limited group, and a file that comes and goes between two rounds, are not counted. Nor is the sum of a file and a peak of the heap that came together.

**Test.** `dying/peak-in-temporary-file-kills-job`.

**Found by.** An independent tester (a model).
