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

## Speed

Three virtual machines of four cores, at 72e1e05. Their traffic goes through tunnels that use the same
cores, at about 200 MB/s and 0.5 ms each way, so the network hides most of what ferry does in a message.
ferry and Open MPI's own TCP (`--native`) took turns, three times each, with equal digests.

| Across two machines, ms a step | ferry | native | Ratio of medians |
|---|---|---|---|
| 8-byte latency | 0.457, 0.492, 0.508 | 0.491, 0.468, 0.495 | 1.00 |
| 8 x 1 MiB | 79.0, 77.7, 71.2 | 74.1, 70.5, 72.0 | **1.08**: 0.93 of the bandwidth |
| 64 x 8 bytes | 1.13, 1.23, 1.15 | 2.11, 1.99, 2.12 | 0.54 |
| Generator, 4 ranks, halos of 1 to 130 KB | 3.16, 3.34, 3.75 | 4.40, 4.28, 4.89 | 0.76 |
| Ocean model, 4 ranks | 6.15, 6.07, 5.27 | 6.22, 5.18, 6.35 | 0.98 |

Then 4 x 1.5 GB, all rewritten every step, were drained back and forth. iperf3 took T = 27.5, 33.0,
27.1 and 26.9 s for as many bytes, before and between the jobs.

| Seconds | Progress lost | Command |
|---|---|---|
| At first | 28.8, 51.5, 28.4 | 83.5, 56.7, 31.7 |
| With the pacing mended | 30.0, 35.0, 31.6, 34.6 | 34.0, 36.2, 35.7, 37.9 |

That is 1.1 to 1.3 times the median T, and **misses 1.05 T**. The loss is the slowest rank's copy and
0.1 to 2 s; the streams share this link unevenly, and the last is left alone for 2 to 5 s. In the
drain that lost 51.5 s one rank's copy took 15 s and the others' about 50; we do not know why.

**The pacing.** The 83.5 s were mostly a pre-copy of 9 MB a rank. Few pages were steady, so the probe
of the link saw a trickle, and round trips here always vary by more than the 300 µs that we take for a
queue. The rate stayed at some 100 KB/s, in seven of eight more tries. A shaped link on one machine has
no such jitter. That rule has since been [replaced](state-copy.md#pacing).

With the new one, on three other machines where T was 14.3 s, four such drains lost 16.5, 14.8, 17.6 and 17.6 s:
1.03 to 1.23 T, so three **still miss**. Their commands took 22 to 23 s.

**At d0d8f5f,** on three more, T was 17.9, 17.7 and 16.8 s. Steps of the generator took 3.27, 3.29 and 3.21 ms against native's 4.98, 4.53 and 3.95;
those of the ocean model 8.06, 7.66 and 8.99 against 9.38, 8.33 and 7.97. With all rewritten, four drains lost 24.0, 24.8, 18.2 and 24.7 s: 1.03 to 1.40 times
the middle T, which is **worse than before**. One rank's copy took only 7 to 15 s of that, so the streams again shared the link unevenly; we did not look further.
With next to nothing rewritten they lost 11.0, 5.8, 6.4 and 8.4 s.
