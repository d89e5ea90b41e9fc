# The first runs on real machines

**Problem.** Stand-in nodes share a kernel, a clock and a file system, and a killed process still
sends resets. A machine that loses power sends nothing, and its files are gone. Passing on one
machine therefore said little about either.

**Set-up.** Virtual machines with one or two cores, Linux 6.18 (the development machine has 7.3), no
shared file system, round trips near 1 ms, ferry as the user `nobody` with `--launcher none`. The
build was from before pre-copy.

| Run | What was done | Result |
|---|---|---|
| Ocean model, 8 ranks, 4 hosts and 2 spares | Rank 0's node, also the root of the tree, was drained and destroyed. Then its successor was | 10,090 steps. Output and NetCDF file equal an undisturbed run's; the file had travelled twice |
| Generator, 16 uneven ranks, 12 nodes | 288 drains in 230 s while 25 random faults struck: power loss and restart of nodes without ranks (6), partitions (1) and one-way partitions (5), pauses (2), 10% loss with reordering and duplicates (5), a full disk (6) | 1,513 moves committed. 6 drains failed, all for a silent destination, and their ranks ran on. Each rank's output equals an undisturbed run's |
| The same nodes | Clocks set up to 73 minutes forwards or back during 35 drains. Then the destination of six frozen ranks lost power in mid-copy | All six resumed at the source, and the digest was equal |

**What these runs do not show.** Every payload was checked on receipt and the digest covers all of
them, but no message record was kept, since it would have travelled with every move. Power was never
cut on a node that hosted ranks.

**Learnt.** The random plan drew no clock skew in its 25 draws, which only reading the plan showed;
hence the third run. Under skew the generator reported a mean step of -659 ms: it times steps on the
real-time clock, which ferry leaves as each node has it. Only the monotonic clocks are carried over.
