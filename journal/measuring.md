# Measuring fairly

The figures here shaped the method. [The results](../docs/reference/benchmarks.md) are elsewhere.

## What to compare with

The first run had ferry moving 1 MiB messages within a node 3.7 times faster than `mpirun`: 12.2
against 3.3 GB/s. That was too good. Open MPI's default is a single copy by `process_vm_readv`, and
on this kernel that took 1.84 ms for 8 MiB where its two copies through shared memory took 0.78 ms. A
site that cared would have found that out. So each row now tries both and gives `mpirun` the faster,
and the 3.7 became 1.3. `--native` keeps the default, as a user's would.

## Which halos

With sizes from 1 to 130 KB and every octave as likely, eight ranks on two nodes took 3.7 ms for a
step of 26 messages on `mpirun`: 7,000 messages a second, not 40,000. The row measured the cap on the
link. With each octave half as likely as the one below, the step took 1.1 ms. Ocean models are like
that too: their small two-dimensional halos prevail by count.

## Cores

Namespaces share all cores, so `mpirun` would bind the first rank of every node to core 0. Each node
gets cores of its own by `taskset`, and within them no launcher binds. In the standing rows `bench/pin`
then gives each rank one core, as launchers do by default: left alone, the kernel at times kept two
of `mpirun`'s spinning ranks on one core of a busy machine, and a step of 0.6 ms took 16.

## An idle machine is not a quiet one

On a virtual machine that ran nothing else, nine shams "lost" from -0.70 to 3.34 s, where the margin in
1.05 T + 0.1 s is 0.35. We suspected fresh pages, huge pages, a warm-up and other tenants, and could not rule
ferry out.

Eight plain threads, with no MPI and no ferry, that each rewrite 1.5 GB showed the same: 0.29 to 0.58 s a
sweep, changing every second or so. Pinning them, huge pages and pauses made no difference. The threads' own
times told more:

| Threads that were slow together | Their sweep | The others' | The slow ones in all |
|---|---|---|---|
| 8 | 0.52 s | | 23 GB/s |
| 7 | 0.46 s | 0.12 to 0.23 s | 23 GB/s |
| 6 | 0.41 s | 0.19 to 0.22 s | 22 GB/s |
| 5 | 0.37 s | 0.19 to 0.26 s | 20 GB/s |

So a changing group shares one fixed bandwidth. We infer that it is a chiplet's link to memory, and that the
host moves virtual CPUs between chiplets; a guest cannot see that. A chain of multiplications meanwhile kept
its pace within 4%. Real nodes do not share that link, so this is a flaw of the stand-ins.

| Option | Worst sham | |
|---|---|---|
| The step before the job's first drain as the undisturbed one | 6.6 s of 3 | The first definition. Still reported |
| The steps just before each drain | 1.5 s of 3 | Kept, but not enough: the pace changes within a drain |
| An undrained twin job as control | | Not tried: it would compete for the same link |
| Steps padded to a fixed time | | Not tried: the padding would swallow page faults and other real costs |
| Only the movers large, and a loop of multiplications after each 512 bytes | | Plain threads still varied by 4 to 13%, since the loop does not overlap the fetching |
| Only the movers large, and four chained divisions for each cache line | 0.007 s of 6; with a tenth rewritten 0.07 of 5 | Kept, as `traffic --divisions` |

The step still takes 0.4 s, every word is still rewritten, and no rank has slack. Pauses of 0.30 s in all,
planted during and after a sham, read as 0.24 to 0.38 s. The price is that such a step feels pre-copy's memory
traffic, and a worse layout of its pages, less than one that memory paces. So the row `streaming` keeps the
first workload, and the row `moved` looks at the pages. The ocean model cannot be steadied in this way.

**A wrong guess: that all beyond the stall was drift.** The steady job at once showed 0.1 to 0.6 s more than
the stall with a tenth rewritten, where shams showed 0.07 at most. That is pre-copy's own cost.

T has a bias that we saw too late: a job's raw copy is the first thing on a new network, and took from 5.02 to
5.43 s. The least of a row's three counts, and the results also hold the main row against the least of all.

## A neighbour, and another host

To save time we ran two benchmarks at once, each on 16 cores of its own. A drain with a tenth rewritten then lost 2.26 s in the median
where it had lost 0.73, with the same stall, and took 13 s instead of 7. That looked like a regression. But alone, and in turn with e17b88a,
it lost 0.64 to 0.89 s against 0.38 to 1.48. So cores of its own do not shield pre-copy; we suppose that it is the memory bus, and have not shown it.
The rows with pre-copy at 10 Gbit/s were taken again alone, and both results are reported. A row of half rewritten was broken off after two drains, of 3.1 and 4.2 s.

A dead destination cost 0.13 s where it had cost 0.06. In turn with e17b88a it was 0.114 to 0.123 against 0.106 to 0.118, so nearly all of that is
the host, which by then ran Linux 7.3 and not 6.18, or the neighbour. In `samples-aside.txt` the "baseline" of those two short runs is e17b88a.

## When the step rate is back

These were only reasoned about.

- The longest step alone would miss a pre-copy that slows the job, and slow steps after the resume.
- A fixed window after the command adds the noise of every quiet step in it.
- A step time taken just before each drain forgives what earlier drains left behind, so the loss by the
  job's first steps stands beside it.
- A stretch of five steps within 5% could hide a first step that is 25% slow. So that one must keep pace too.

## Rows for replay

Replay's targets are 0.5 to 1.5 s, in a drain during which the job runs for about 6 s. The loss is a difference of times and
has no grain of one step, so a shorter step would not help. Its error is that of the undisturbed step times those 6 s: 0.1 s needs
the step to 1.5%. Shams on an idle machine were within 0.07 s, but one drain of the prototype read -0.4 s after slow reference steps.

| Option | |
|---|---|
| All quiet steps of the job as the reference | Rejected: it fails in the rows whose pace drifts |
| The median step | Rejected: a job with a reduction in every tenth step would seem to lose all the time |
| The mean, but no more than the median block of 0.7 s | Kept. It can only raise a loss. A block that cuts a cycle of steps is biased, by over 2% in a made-up job whose every fourth step was 7 times as long; shams show that |
| Waiting while the reference is 2% above the job's best | Kept, for up to three spells. It is decided before the command, so it cannot select good drains |

These were tried on made-up step times, and not yet on an idle machine. A slow spell that begins during a drain still counts against it.

**40,000 messages a second.** `--rate` sleeps until a step is due, which would hide the cost of recording a rank's input. With no cap the
rate depends on the machine. So `--tune-rate` finds the work that gives the rate, and then keeps it. For 26 neighbours the job needs 27 ranks.
If all talked to all, the 23 that stay would send six times as much as the 4 that move, on shared cores, so they talk only to those 4.

**16 ranks** need 32 cores for themselves and their twins. Giving each end 16 would measure a node with no spare core, and leave none for a rank
that stays. Two ranks on each core would seem to have slack. So the nodes share all cores, which run short only for the last twins.
`ranks-12` has cores of its own, for comparison.

**The digest check** took every step again over all the state. Rewriting is an affine map, so `--digest-only` composes the steps' maps and
makes each word once: 2.5 s for 100 steps of four ranks of 1.5 GB, on six busy cores. The messages are still sent and checked.

## Standing cost in slices

Seven rounds of 0.3 s, one job after another, gave ratios from 0.88 to 1.49 for a margin of 3%. More rounds
would not do, at over a second to start each. Now the jobs all start, and signals let them run in turn for 40 ms.
`mpirun` against itself then gave 0.97 to 1.03 for latency in 12 rounds, while the latency itself moved by
a fifth. For the ocean model 9 of 12 rounds lay within 3%, and the worst was 0.87: how a job's pages happen
to lie still differs from start to start. Hence the interval for the median.

A full link goes on sending for a job that is stopped, which would reward large socket buffers. So rows that
the link paces are not sliced.

## The commits behind the manual's figures

The tables that docs/reference/benchmarks.md and docs/reference/mpi.md had at 73ba6eef are of d0d8f5f, and their baseline is 9d1826e. Of the earlier runs that docs/reference/benchmarks.md
mentions, those with 2.26 s for a tenth, a worst drain of 7.79 s and a latency of 1.07 were of 3f221d2. Those with a worst drain of 5.40 s,
148 s for a slow node and Linux 6.18 were of e17b88a.
