# The stall of a full node

## The problem

A drain of 128 ranks of 1 MB with 26 neighbours stalled the job for 1.7 to 2.2 s on 32 cores. The target is 0.4 s. Nothing had been profiled.

A profile of all cores, cut at the phases in the source's log, and a second one of where threads sleep, gave this. Both are from 10 or 20 cores of a shared machine.

| Phase | Took | CPU time | What held it up |
|---|---|---|---|
| Freeze | 0.19 s | 1.7 s | 2,250 system calls a rank, most of them walks through `/proc` |
| Copy | 0.59 s, and 0.51 on twice the cores | 4.5 s | The agents' `mmap_lock`: 8.5 s of the lanes' 13.7. Each rank got new buffers, a compressor and a thread |
| Resume | 0.94 s | 9.5 s, of which the agent's loop had 0.39 | Ranks that waited for links and kept yielding took 7.7 s, and the loop waited for a core behind them |

The roofline: the useful work of those phases is about 6.5 s of CPU time, or 0.2 s on 32 cores, and the loop's 0.39 s comes on top since it is one thread.

## What each change gained

In this order, on 10 shared cores, in three to six drains each.

| Change | Stall | Also |
|---|---|---|
| Before | 1.66 to 1.92 s | The source's CPU time 4.9 to 5.3 s; the destination's loop 0.66 to 0.81 s |
| Fewer and cheaper questions to the kernel | 1.45 to 1.82 | The source 3.8 to 4.1 s |
| Greetings that cross are joined | 0.80 to 1.25 | The loop 0.49 to 0.54 s, of which the resume 0.18 |
| A rank that is dialling sleeps where it would yield | 0.75 to 1.00 | |

**The kernel.** `read_symlink` makes a `stat` before each link. The keeper's namespaces were compared with themselves. Every directory above every library was asked twice whether the user may write to it.
A walk that begins in `/proc/PID` takes a reference on each directory, so `PlaceReader` now begins at a descriptor of the root.

**Greetings.** Both ends of a channel greet. That made 2,816 calls for 1,408 links, each with a socket pair, a memfd, five signatures and a wait for the answer.

| Design | Verdict |
|---|---|
| No greeting among ranks that move together; the first message dials | Not built. It takes the links out of the measured freeze, and the job waits for them all the same |
| Make the links before the commit | Not built. 5,600 descriptors would be in flight, which an ordinary user's limit forbids |
| Pass on only the greeting with the higher generation | Not built. The other rank must then hear of every way in which that call can end |
| **Keep the first greeting until the second comes, and hand both ranks their link at once** | Built, in the router, so the simulator runs it. Both ends may size the ring, and a seal decides |

A rank reports that it runs only after its greetings, so the measured stall now includes the agent's work on these links. Before, up to all of them could still be queued.
It leaves out the links that had rested and were closed without a flush, a sixth to a third in this slow job, and any join that becomes a call because a rank's socket is full.

**A wrong guess.** The resume was taken for the work of one busy thread. The thread was busy for only 40% of it. An earlier attempt, in [the transfer's entry](transfer.md), showed no gain for that reason.

**Locks.** Each rank read `/proc/locks`, which admits one reader at a time. One reading now serves all who asked before it began. A new process asks less often for a lock of `flock`, which its source keeps meanwhile.
A rank with a lasting lock was stopped four times, to give it a chance to unlock. Three of those are now looks at the running rank. None of the three changes has been measured by itself.

**Memory.** Bookings, the start of an order and a transfer's own needs are measured on a worker. A booking's measurement is repeated if a rank has begun to run meanwhile, since that rank is then in neither the measurement nor the table.
That took about 0.12 s off the source's loop for 128 ranks, and gains the job no time. Reports still read the size of each arriving process on the loop, and so does the planner.

## On 32 cores of their own, at ddf52864

One run of `bench/full-node --drains 4` for each row, as its median and its worst. The figures before are those of [the transfer's entry](transfer.md), and were not taken in turn with these.
That commit has the changes of the table, but not those to locks, the reuse of the senders' buffers or the inboxes of rings.

| Row | Before | After | Target | Freeze, copy and resume |
|---|---|---|---|---|
| 128 ranks | 2.8 to 3.3 s | 1.27 s (1.58) | 2 s | |
| Their stall | 1.7 to 2.2 s | **0.63 s (0.69)** | 0.4 s | 0.09, 0.33 and 0.17 s |
| 192 ranks with 4,096 descriptors | 3.6 to 4.2 s without that limit | 1.72 s (2.13) | 3 s | 0.14, 0.45 and 0.30 s |
| The stall with a lock for each rank | Failed | **0.95 s (1.06)** | 0.6 s | 0.25, 0.35 and 0.32 s |

## Pipes

Open MPI gives each rank two pipes that wake its event loops. With the two for output, 192 ranks have 12,288 of the 16,384 pages that a user may have, and twice that on stand-in nodes.
Beyond the limit the kernel gives only small pipes, so a move could not make them again.

| Design | Verdict |
|---|---|
| Take whatever size the destination gives | Rejected. A program that writes 64 KiB to its own pipe would hang |
| Small pipes for output, which grow | Not needed. Those are ferry's, and may have any size |
| **MPI's non-blocking pipes get one page as they are made** | Built. That size can always be made |

## The agent at rest

The ranks of a node with over 32 take turns for their threads' counters, so that each is read twice within the window of slowness. Each rank's CPU time and waiting time are still read in every sample.
With 128 ranks, over 64 s under a profiler on a machine with a load of 100, the counters took 0.21% of a core where they had taken 0.38, and the loop 0.29. No check for obstacles fell into that time. **The goal of 0.3% is missed.**
The loop wakes ten times a second, and most of its work is several walks over all ranks for each report and each tick of the output. Some of those walks have gone since, with no new measurement. `bench/full-node rest` measures the sum.

## What is left

- Control messages stay at about 454 for 4 ranks. Each channel to another node takes two markers, a hello and a welcome, and the welcome proves the callee's key.
- The source made 8.4 times as many system calls for 64 ranks as for 4, at a load of 100. That proves little: the count for 4 ranks was 37,000, against 19,500 earlier, for a reason that was not sought.
- A transfer's 64 handshakes took 0.26 s before the freeze, on a machine whose OpenSSL prefers P-384. That choice is the site's.
- Libraries are still mapped in the freeze. That is 11% of its CPU time.
