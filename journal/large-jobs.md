# Runs of large jobs

All are from 0432b01 or the earlier commit that the text names. [scale.md](scale.md) has what was mended on the way.

2,048 ranks ran on 512 separate machines while 20 of them were drained of 6 GB each and then destroyed. The job
lost 0.3 s in the median drain of one machine, and gave the right digest. A drain costs about the same in a job of
128 ranks as in one of 2,048. Nothing here is extrapolated.

**Not reached:**

- **1,000 separate machines.** The job of 15,968 ranks shared its machines, and took 28 s to launch where 15 were asked for.
- **0.5 s lost beyond the copy in every drain.** Four of twelve lost 0.55 to 1.9 s.
- **A quick all-to-all between every pair of 2,048 ranks.** It [gets through on one machine](#nine-days),
  but takes minutes, and has not yet been seen to finish on a cluster.
- **40,000 messages a second.** With 4 ranks on a core the large job reached 817 a rank.
- **A drain of 6 GB in 30 s.** On this network they took 35 to 105 s.

## Set-up

Virtual machines with no shared files and round trips of 1 to 2 ms. Their traffic
went through tunnels that use the machine's own cores. Speeds vary between runs, and processors by up
to a factor of 2. Each node had 4 ranks, and each process 1,024 descriptors.

The program is `examples/traffic`. Ranks form a ring with 6 to 26 neighbours each, and all reduce
every 10 steps. Drained ranks have 26. One rank that stays put notes when each step ends.

- **Frozen beyond the copy** is the longest that a rank stood still for flush, freeze, commit and resume.
- **Lost beyond the copy** is the time from the command until two reductions after its end, less the
  steps done at the undisturbed rate, less the copy. It sees everything, but its noise is 0.1 to 0.2 s,
  and up to 1 s over a long pre-copy.

## The campaign: 2,048 ranks on 512 machines

Commit c43417d, with 21 spares, for 15 minutes. The machines that held drained ranks had four cores, and
nearly all others one. The first 32 ranks hold 1.5 GB each and rewrite a quarter of a percent of it each second;
the first 16 send three times as much. Each of the 20 drained machines was destroyed before the next drain.

The rate was capped at 325 messages a second a rank. That leaves 50 ms of slack in a step, which **hides most of
what pre-copy costs**: a small job at full speed [lost 5 to 8 s](state-copy.md#pacing) to it.

| Drain | Command, s | Frozen copy, s | Progress lost, s | Control messages |
|---|---|---|---|---|
| Eight nodes at once, the root among them | 64 | 1.1 | 1.7 | 4,105 |
| Two neighbours | 51 | 0.3 | 2.2 | 1,071 |
| Destination destroyed in pre-copy: all ranks stayed | 5.1 | | -0.1 | 26 |
| Destination cut off in pre-copy: the same | 12.5 | | -0.1 | 26 |
| One node, 10 times: median (range) | 47 (35 to 105) | 0.11 (0.06 to 0.62) | 0.3 (-0.9 to 0.9) | 506 (502 to 557) |

| | Bound | Median (worst) |
|---|---|---|
| Frozen beyond the copy, s | 0.5 | 0.05 (0.10) |
| Lost beyond the copy, one node, s | 0.5 | 0.13 (**0.56**, and 0.55) |
| The same, eight nodes; two neighbours | 0.5 | **0.6; 1.9** |
| Launch to the first step, s | 15 | 11.2 |
| `ferry status`, s | 1 | 0.11 (0.13), in 5 short lines |
| An agent at rest, % of a core; the root | 0.5 | 0.14 (0.49); 0.35 |
| An agent at rest, MB | 32 | 13 (23) |
| An agent's most descriptors | bounded | 55 (150) |
| The launcher's most MB, descriptors | bounded | 15, 49 |

Nodes that are drained together each freeze when their own pre-copy ends, so their stalls add up. Two
commands took 95 and 105 s and the rest at most 64; their links were not timed, so we cannot say why.
Agents' figures leave out the spares that were destroyed with their logs.

**The digest** equals that of a plain loop, without MPI and not in this repository, that computes the generator's 10,882 steps. The loop
also gives the digests of three undisturbed runs, among them the earlier campaign's. This campaign's own
undisturbed run was stopped in its last second.

![Steps done over time](plots/campaign-machines.svg)

An earlier campaign (2867759) had 512 agents on 176 machines, and drained and destroyed 28 of them in 20 drains,
with the right digest. Its eight nodes took 110 s and lost 4.1 s, and its two neighbours 79 and 1.1 s. Its 18 single
drains had `--timeout 90`, and 15 of them gave pre-copy up and lost 7 to 48 s. The pacing and the timeout rule have
[since been replaced](state-copy.md#pacing).

## The same drains at each size

At 2867759, with 512 agents on 176 machines: most had one core and three agents.
Ranks of 1 MB at full speed, and six drains in each job. The first two take the root of the tree and a
relay. Medians, and the worst in brackets:

| | Bound | 128 ranks, 32 nodes | 512, 128 | 2,048, 512 |
|---|---|---|---|---|
| Control messages a drain | 800 | 514 (527) | 514 (540) | 518 (550) |
| Frozen beyond the copy, s | 0.5, and 1.5x that at 128 | 0.06 (0.07) | 0.08 (0.09) | 0.08 (0.10) |
| Lost beyond the copy, s | the same | -0.14 (-0.06) | 0.00 (0.17) | 0.03 (0.09) |
| Launch to the first step, s | 15 | 2.9 | 4.2 | 7.3 |
| `ferry status`, s | 1 | 0.07 (0.08) | 0.35 (0.36) | 0.36 (0.38) |
| An agent at rest, % of a core | 0.5 | 0.10 (0.32) | 0.11 (0.35) | 0.11 (0.38) |
| The root at rest, % of a core | 0.5 | 0.31 | 0.26 | 0.30 |
| An agent at rest, MB | 32 | 13 (14) | 14 (17) | 13 (20) |
| An agent's most descriptors | bounded | 63 (90) | 70 (112) | 58 (134) |
| The launcher's most MB, descriptors | bounded | 14, 28 | 14, 42 | 15, 51 |
| Halo messages a second a rank | | 966 | 1,046 | 925 |

The lost time is within its noise, so it gives no ratio; the frozen time's is 1.2. The status had
5 lines but 13 KB, because names such as `n8:7600` did not yet fold into ranges.

![Cost against job size](plots/sizes.svg)

## Earlier runs

These were made at 91865a6 less pre-copy, on a cluster like that of 176 machines, and were not repeated. Their raw results
were not kept.

- **15,968 ranks on 998 nodes**, six agents and 96 ranks to a core. A drain of 16 ranks took 1,840
  control messages and froze them for 0.23 s beyond the copy. `ferry status` took 0.44 s, an agent at most
  0.46% of a core and 25 MB. The launch took **28 s**.
- **Full state and full rate:** 128 ranks of 1.5 GB on 32 machines with four cores asked for 40,000
  messages a second a rank, and **reached 29,800**; 33,000 with no cap. Two drains lost 27.9 and 26.1 s, of
  which 27.6 and 26.2 s were the copy.
- **One machine:** `make scale` runs 2,048 ranks on 512 stand-in nodes, or fewer on a small machine.
  On 32 busy cores launches took 4 to 13 s, and drains 484 to 558 control messages.

## Nine days

| Point | Seen |
|---|---|
| No counter wraps | Sequence numbers have 64 bits; unit tests and the simulator start them just below 2^32. Credit is counted modulo 2^32, and 10 GB each way over one link gave the right digest |
| Nothing grows | From the 200th to the 1,000th drain of one job, the largest agent went from 24.2 to 24.5 MB. Ranks (12.1 MB), the launcher (11.7 MB) and all descriptor counts stayed level. The history keeps 2,000 events |
| An all-to-all fits | With 1,024 descriptors, 2,048 ranks got through `MPI_Alltoall` and a drain on one machine, but Open MPI sends small blocks through few peers. With every pair talking (`--every-pair`), 512 ranks on 16 machines took 59 s, and then a drain and the right digest. 2,048 ranks had not finished there after 6.5 minutes, and on one machine they stopped the job. [The causes](scale.md#every-pair) are mended. At 71bda42, on 12 cores of one machine, **2,048 ranks were through in 122, 191 and 229 s**, the last two beside other jobs. In the first and third a drain followed, and the right digest. **In the second the drain was refused**, since the spare's agent, among 170 busy ranks a core, was silent for 2.5 s; the job ran on |
