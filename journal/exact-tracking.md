# Exact write tracking

The freeze read and digested every page that had gone ahead, since [tracking had once lost a write](bugs/direct-read-in-pre-copy.md). With 24 GB of clean memory on four cores it took 3.2 s.
A scan of the page tables takes 1.3 ms for each GB of one rank. So the floor is the freeze's fixed cost, if something can prove that a protected page is unchanged.

## Every way in which a page can change

| Way | Why it is seen |
|---|---|
| A store by the program or by a system call, and `/proc/PID/mem` | A fault, which ends the protection |
| `MADV_DONTNEED`, reclaim after `MADV_FREE`, a guard, `mmap` over it | The entry goes, and its protection too. We ask for pages that are present and protected. The kernel's quick query for written pages takes 0.4 ms a GB, but says nothing certain about holes |
| `mremap` | The mapping loses its registration, which the query demands. Older kernels keep the page's own bit, so no moved mapping is ever registered again |
| KSM, collapse into a huge page, swap, NUMA balancing | The contents stay. At worst the page is digested |
| A pin taken after the protection | Taking it for writing faults |
| An older reference within a system call, such as a direct read | The call must end before its thread can stop |
| An older reference without a pin, held by asynchronous I/O or a driver | Not seen. So a rank with io_uring, AIO or an unknown device gets no exact tracking |
| An older pin: RDMA, an outsider's `process_vm_writev`, another process's io_uring | The probe finds it |
| A pin in memory with `MADV_DONTFORK` or `MADV_WIPEONFORK` | No child shares that memory, so all of it counts as pinned |
| Another process's store to a shared mapping | Not seen. Such memory keeps its digests |

The order is protect, probe, read. A pin that ended between an earlier read and the probe would otherwise leave no trace. A page that is protected anew drops out.

## Finding the pins

| Option | |
|---|---|
| Stop the rank, and check its descriptors and `VmPin` | Free, and nearly exact. But it misses an outsider's `process_vm_writev` that is held up between its pin and its copy. The test for that fails without the probe |
| Digest everything again just before the freeze | 0.5 CPU seconds a GB, and no proof |
| `UFFDIO_MOVE` there and back, which refuses pinned pages | Two flushes for each page, and the memory is away meanwhile. Not built |
| Migrate each page, which fails for any extra reference | It copies the memory. Not built |
| **Fork, and see which pages are shared** | Chosen. The kernel copies a pinned page at once |
| The same, but let the rank run while the child ends | The stop would be under half as long. But each write would copy a page, and the child could not be reaped in secret. Not built |

**A wrong guess: that the fork alone is exact.** It sees only true pins. Some file systems hold a page for direct I/O by a plain reference, and for those a fork even does harm. Hence the check of descriptors and mappings.

**A wrong guess: that the probe costs the fork's 27 ms a GB.** The kernel touches its record of each page three times. Milliseconds for each GB, on a busy machine:

| One child gets | Fork | Read `pagemap` | The child's end |
|---|---|---|---|
| 16 MiB | 65 | 19 | 100 |
| 64 MiB | 57 | 27 | 59 |
| 256 MiB | 43 | 27 | 59 |
| 256 MiB of huge pages | 1.5 | 2.2 | 9.3 |

On a quiet machine all three took 73. Small children were meant to keep those records in the cache, and gain nothing by that. They stay, at 128 MiB, since they bound the memory that a child takes, and one can end while the next is made.
With that overlap it took 63 ms a GB beside one spare core, but 112 beside four. So its gain is unproven.

## Hiding the child

| Trace | Measure |
|---|---|
| `SIGCHLD`, `wait`, and the children's usage, whose peak could not be taken back | `SIGCHLD` is ignored meanwhile, so the kernel reaps the child. All the rank's processes are stopped, so no other child ends then. A pending `SIGCHLD` would be lost, and bars the probe |
| A pid | The keeper sets the counter back after each child |
| Closing files, which flushes them | The child shares the descriptor table |
| A fault on each dirty page afterwards | Other large anonymous mappings get `MADV_DONTFORK` for the moment. To learn which had it already would take `smaps`, at 30 ms a GB. So the advice goes to a mapping's interior: if that does not split it, the program had given it |
| The agent's own samples of memory and obstacles | `children_of()` leaves the child out |
| Slurm's sum of resident sizes | No probe under `OverMemoryKill` |

## Replay

The freeze digested all memory at both ends, which took 206 ms with a tenth of 6 GB rewritten. The source's tracking now lasts until the freeze, and the destination protects the same pages before the twin starts.
It needs no probe, since nothing has run there. A page that neither has written, and that the snapshot did not send, is read at neither end.

Shared windows gain nothing. A fork shares their pages whether they are pinned or not.

## Measured

On a quiet machine of 32 cores with Linux 6.18, in seconds. Every digest was right. These are few drains, not taken in turns, and the last column also has that day's faster cipher and new planner.

| | 73ba6eef | First form (e0dd27d3) | Final form (b5ed56d9) |
|---|---|---|---|
| 24 GB clean: the freeze | 3.2, with no spare core | 0.136 | 0.127 |
| The probe's stop | | 0.44 | 0.38 |
| Progress lost, with one spare core | 14, with none | 5.2, 6.3 | 2.6 |
| The drain's length | | 37, 33 | 52 |
| `tenth`: digests in the freeze | | 0.206 | 0.025, 0.018 |
| The freeze | | 0.345 | 0.112, 0.185 |
| The probe's stop | | | 0.153; on huge pages 0.028 |
| Progress lost | 1.37, 0.63, 1.11 | 1.10, 1.25 | 0.85, 0.93, 1.00, 0.79 |

**The freeze meets its target of 0.15 s. The losses miss theirs, of 1 s and 0.4 s.** The job's longest stop is now the probe.
The stops explain 0.5 s of the 2.6, and 0.4 s of `tenth`'s 0.85. The rest is about 4% of the time that the drain takes. We have not found its cause, and a sham of 35 s read 1.2 s.
One core sent only 470 MB/s, so a cheaper path would shorten that time.

- **Probes in turn cost more than they save.** At first each pass had one. A second pass over 8 MiB of scattered pages stopped one rank for 61 ms, since its child got all between them.
  And N probes of 73 ms a GB in turn lose more than N digests at once. Now there is one probe, and a node's ranks wait for each other.
- **A spare core was not enough.** The kernel spread the senders over the ranks' cores, where ranks waited for up to 0.3 s in each second. The pre-copy's threads now stay on the CPUs that no rank was using.
  Three ranks with 8.4 GB lost 2.3 s before and 0.6 s after, and their drain took 17 s in place of 12. Three more runs beside compilers lost 4.4 to 8.8 s.

## The test

`exact_tracking_test.cpp` makes random changes of all the kinds above before, between and after the rounds, and compares the moved memory with the frozen process's. 400 seeds passed, and `make test` runs 8.
With a probe that finds no pin, 8 of 8 failed. With pages that stay exact after a new protection, 6 of 8 failed.
The machine had no swap, and KSM's thread did not run, so those two rest on reasoning. So do kernels before 6.18, and the pins of a real RDMA card.
