# Snapshots without spare memory

**Problem.** A snapshot was a whole copy inside the rank. It needed a rank's size, a quarter more, and 128 MiB for each log. With 85% of memory in use, only 6 of 15
ranks got a twin, and none of 3 (`memory/twins-at-85-percent`). Each copy was also allocated afresh, by one thread, which on a full node the job pays for in full.

## Options

| Option | Memory | Cost to the rank, ms per GB | |
|---|---|---|---|
| `fork` | Up to the rank's size | 690 to 790 | A prototype. Too slow |
| Write-protect the rank, and send ahead of its faults | 16 MB for a sweep in order; 470 MB of 1 GB if the rank outruns the link | 7 to 19 on huge pages, 29 to 54 on small ones, over 200 if it outruns the link | A prototype, and the plan. It breaks system calls: see below |
| Asynchronous protection, and a guess at the order of writes | Little | Little | Not built. One page that is written too early spoils the twin |
| **A bounded buffer in the agent, and the rest from the stopped rank** | What is free | 31 to 55 on 15 cores | Built |

**Write protection changes what system calls return, even for root.** A test on Linux 7.3 had a thread that resolved every fault:

| A call that writes to a protected page | User-mode faults only, as an ordinary user gets | Root |
|---|---|---|
| `read` | `EFAULT` | Works |
| `FUTEX_LOCK_PI`, `FUTEX_WAKE_OP` | `EFAULT` | `EFAULT` |
| A write to `/proc/self/mem` | `EIO` | `EIO` |

Stopping the rank at each system call would hide that, but a rank makes one in nearly every poll. The habit `kernel-writes` of the replay tests now makes two such calls in each step.

The buffer loses little by comparison. 15% of a node with eight ranks or more holds a whole rank. The copy is the read of the rank that sending needs anyway.
And a rank that sweeps its memory faster than the link needs most of a copy under write protection too.
What it does lose is one pass over the memory bus, and a longer stop on nodes with few, large ranks.

## The stop

One snapshot of 1 GB on 15 cores of a quiet machine. The first drain of a job finds small pages, and the second huge ones.

| Change | Mean stop, ms: first drain; second |
|---|---|
| All cores call `process_vm_readv` into the buffer | 66; 59 |
| The agent's session gets the weight of the ranks' ([why](slices.md)) | 55; 37 |
| The pages pass through 256 KiB of cache, and leave it by non-temporal stores | 53; 31 |

- **Reading `smaps` beside the copy was a wrong guess.** On a bus that the copy fills it took 60 to 100 ms, and the copy 41 to 56 (9 cores, a busy machine). The snapshot now uses the text from the
  move's first inspection, if `maps` is unchanged. The log is mapped after that comparison, and added to the layout by the agent.
- There is one stop where there were three. The copy begins about 1 ms after it, with the pages that the pre-copy left, while another thread captures the rest.
- The buffer is allocated once for a drain. That still took up to 1.3 s on a virtual machine that had to get the pages from its host, so it is done before the stop.
- The log was on huge pages. Each fault on one stalled the job for milliseconds on such a machine. On small pages all ranks fault a little in every step.

## Several at once

Sharing a stop saves only about 2 ms a snapshot now, and doubles the lag. So a fast link is no reason for it. Many ranks are: one snapshot's senders reach few of their cores.
From 32 ranks on, a sixteenth of them go at once. No machine here has the cores to time that.
