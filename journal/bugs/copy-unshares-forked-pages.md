# A drain doubled a rank that had a forked child, and the kernel killed it

**Symptom.** A rank of 620 MiB had an idle child, on a node with a limit of 1,100 MiB. A drain ended the job with 137, with pre-copy and with stop-and-copy.

**Cause.** `process_vm_readv` pins the pages that it reads. The kernel pins no page that is shared since a fork, so it first gives the process a copy.

**Fix.** `RemoteMemory::gather()` reads `pagemap` first. A batch with a shared page goes through `/proc/PID/mem`, which takes no pin.

| CPU milliseconds to read 1 GiB of small pages, in batches of 256 KiB, on a busy machine | Three runs |
|---|---|
| `process_vm_readv` alone | 265, 287, 286 |
| **`pagemap`, then `process_vm_readv`** | 335, 278, 280 |
| `/proc/PID/mem` for everything | 378, 391, 387 |

Its cost in a whole drain was not measured. To decide once from the rank's list of processes would miss a fork during the pre-copy. The destination still needs, and books, each process's memory in full.

**Test.** `memory/copy-unshares-forked-pages`.

**Found by.** Drains of programs that check their own memory, under a control group's limit.
