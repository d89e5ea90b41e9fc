# Replay

A job that rewrites all its memory in each step lost T in a drain, the time that the bytes need on the link: 5.1 s for 6 GB at
10 Gbit/s. Pre-copy has nothing to send ahead. A prototype showed that twins, which run snapshots forward at the destination, cut that
to about T/N. [docs/internals/replay.md](../docs/internals/replay.md) says how it works. This file says why it is built that way.

## Decisions

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What the planner measures | A pre-copy always runs first, and is the measurement | A separate sampling phase | It already finds the dirty pages and allocates them at the destination. Clean pages then need no snapshot |
| The link's speed | Two rounds of filler on the move's own streams | The pre-copy's rate | A rank that rewrites everything sends nothing in its pre-copy. One cold round read 670 to 700 MB/s on a link of 1,195 |
| Who copies the snapshot | Short-lived threads in the stopped rank | Child processes with `CLONE_VM`, as in the prototype | A child shows in the rank's process tree and in `wait()`. From outside the copy took four times as long |
| Where the snapshot lives | In the rank, marked `MADV_FREE` | In the agent; `fork` | One copy less. A short node drops it, and does not kill the rank. `fork` cost 930 ms in faults |
| How the log travels | In lock-step on the first stream, through a ring of 16 MiB at the twin | A stream of its own | The destination needs almost no memory, and each answer brings the twin's position |
| How the twin is muted | A seccomp allow-list, and a supervisor that answers opens and writes | Returning descriptor 0 for an open, as in the prototype | The supervisor opens only regular files, so a twin never drains a pipe or touches a device |
| Signals in a twin | It stays traced, and any signal ends it | Blocking them | No handler runs, and no core is dumped |
| Threads that call MPI | Count changes of the calling thread | Trust `MPI_THREAD_MULTIPLE` | mpi4py asks for that level and uses one thread |
| A failed move that had a twin | Retry without one | Retry as before | The twin may be the cause, and must cost only time |

## Where the time went

The main row, three drains each, on an idle machine of 32 cores. T is 5.05 s.

| Commit | Change | Lost, s | Stall, s | One snapshot, ms |
|---|---|---|---|---|
| abe99a3 | The first whole version | 2.94, 2.48, 2.84 | 1.94 to 2.28 | 100 to 190 |
| df641f2, with ba61159 | One move fills the link; less is read from /proc in the stop | 1.67, 1.80, 1.91 | 1.51 to 1.55 | 77 to 136 |
| 9ff931b | Ranks without a twin stop last | 1.81, 1.71, 1.74 | 1.41 to 1.44 | 74 to 89 |

- **One move could not fill the link.** Two streams gave 800 MB/s. That had never shown, because four moves always ran at once. See
  [state-path.md](state-path.md).
- **Half of a snapshot's stop was not the copy.** Of 122 ms, `smaps` took 26 to 52, the search for pages 20 and the copy 45 to 67. The
  snapshot now uses `smaps` from just before the stop if `maps` is unchanged; a stale flag can only mislead the twin. The search asked the
  kernel whether each page was a file's, which reads the page's record. For anonymous memory it no longer does.
- **A rank without a twin froze in mid-step.** The moves of a drain commit together, so it did the rest of that step only after the twins had
  finished. That cost half a step on average.
- **A new twin's lag was taken for zero,** because the first sample said that the log was empty when the snapshot had arrived. So the planner saw
  twins "catch up" that had not, and did not wait for some that would have. The unit test of the estimate could not see it; the agent's log did.

What is left is near the floor of this design: one rank's copy (1.31 s), its digests, and three snapshots that the memory bus limits.

| Idea to go lower | |
|---|---|
| Start the twin before its snapshot is complete, and send pages as it faults | Gains up to one step, so about 0.26 T here and nothing for short steps. It needs userfaultfd and a second order of sending. Not built |
| A twin for the last rank too, and wait | Ranks without slack gain 2% a second, which the fourth snapshot eats |
| Send during the snapshot's stop | Shortens the twins' lag, but not the frozen rank's copy, which is as long |

## Nodes with no spare core

Every CPU second of sending is taken from a rank, and the job goes at the pace of its slowest rank.

| | All rewritten | A tenth rewritten |
|---|---|---|
| Senders stay where the scheduler puts them | 1.16 T | 1.30 T |
| They visit the CPUs in turn, 1 MiB on each; a cheaper cipher | 1.14 T | 0.89 T |
| With the lag mended, and longer paced bursts | 0.98 T | 0.81 T |
| 4 MiB on each, and the snapshot allocated beforehand | 0.81 T | 0.63 T |

A profile of the source during a pre-copy of 6 GB shows 9.3 CPU seconds: 2.6 for the receiving half of the emulated network, which runs on the
sender's core, 1.6 for `process_vm_readv`, 1.4 for cipher and digests, 1.3 for `send` and 0.7 for the pacing's sleeps. Spread perfectly over four
cores that is 0.46 T before any freeze. A real network card would take away a third of it, and a node of 64 cores would divide it by 64.

- **A wrong guess: that the snapshot's memory should be allocated in the stop** on such a node, where all cores share the work. That stop once lasted 2 s,
  and once 4, when the virtual machine had to get the memory from its host. It is now always allocated beforehand.
- A thread that changes its CPU waits for the rank there to end its time slice. With 1 MiB for each visit a snapshot went at 600 MB/s, so a visit is now 4 MiB.
- Steering the emulated network's receiving half to other cores was not tried. It would trade that work for as costly interrupts between virtual CPUs.

## Frequent messages

With 40,000 messages a second the twins catch up, and the freeze is 0.3 s. The loss comes before it: the job ran up to 40% slower while snapshots went.
They were paced like a pre-copy, at four fifths of a probe, and the job and the logs together needed more than the other fifth. The planner knows both rates,
so snapshots and logs now share what the job leaves of 85% of the link. The log's memory is also allocated before the rank writes to it.

## Several nodes at once

Stalls on different nodes add up unless they coincide.

| Option | |
|---|---|
| The command collects readiness and releases all nodes | `--no-wait`, `--here` and automatic drains have no common command |
| Draining nodes ask each other | 64 nodes need 2,016 connections |
| **Each reports how many stalls it is ready for, and asks the root** | Kept. The question costs four messages. A node that is alone asks once |

A count, and not a flag, avoids a race with a node that has already gone on to its next snapshot.

## Measuring

With 12 ranks of 500 MB the job first "lost" 1.0 T, though its stall was 0.3 s. Its step was a third of the main row's, so 12 ranks and 12 twins needed
more than the one memory bus that stand-in nodes share, and steps took twice as long. The rows with many ranks now keep the main row's step.

## The rows so far

Three drains each, at 9ff931b or a few commits before, on an idle machine. Every digest was right. The 21 drains of a full run are still to be made.

| Row | Asked, median; worst | Lost, s | Median; worst | Bottleneck of a miss |
|---|---|---|---|---|
| `main` | 0.30 T; 0.40 T | 1.81, 1.71, 1.74 | **0.34 T**; 0.36 T | One copy and three snapshots |
| `main` with 24e4280, in turns | | 5.14, 5.14, 5.21 | 1.02 T; 1.04 T | |
| `main` on a contended host, nine drains at 6941a8b | | 1.85 to 5.60 | **0.62 T; 1.11 T** | Its virtual CPUs waited 44 s for the host's, and shams read -0.8 to 0.7 s. Stalls were 1.2 to 2.0 s |
| `main` with 9d1826e, in turns with those | | 5.62, 6.29, 5.72 | 1.14 T; 1.25 T | |
| `main` at 1 Gbit/s | 0.30 T; 0.35 T | 13.95, 15.35, 13.82 | 0.28 T; 0.31 T | Its sham read 4.3 s |
| `ranks-16` | 0.12 T; 0.20 T | 1.37, 1.85, 1.71; earlier 1.11, 1.46, 1.37 | **0.34 T; 0.37 T** | 16 snapshots of 30 ms. Ranks, twins and senders also share 32 cores |
| `slack` | 0.10 T; 0.15 T | 0.40, 0.24, 0.23 | 0.05 T; 0.08 T | |
| `messages`, two jobs | 0.35 T; 0.45 T | 1.39, 1.71, 1.76, 1.94, 1.96, 1.34 | 0.35 T; 0.39 T | Its shams read 0.5 and 0.7 s |
| `main-no-spare` | 0.60 T | 4.00, 4.06, 4.31 | **0.81 T** | CPU time of sending |
| `tenth-no-spare` | 0.40 T | 3.17, 3.39, 2.99 | **0.63 T** | The same |
| `threads`; `lone` | 1.05 T + 0.1 s | 5.12, 5.12, 5.10; 5.09, 5.08, 5.03 | 1.02 T; 1.00 T | |
| `heavy-traffic` | 1.05 T + 0.1 s | 5.63, 5.59, 5.62 | **1.11 T** | The job is slower during the pre-copy and the probe |
| `uncapped` | 0.7 s | 0.69, 0.61, 0.61 | 0.61 s | |
| `uncapped-copy` | 10 GB/s | 0.91, 0.96, 0.88 | **6.6 GB/s** | See [state-path.md](state-path.md) |
| `two-nodes` | one stall | 2.80, 2.18, 2.12 | 0.43 T; 0.56 T | One freeze, but snapshots coincide only roughly |
| `reallocated` | | 5.33, 3.26, 2.77 | 0.63 T; 1.04 T | A snapshot may catch two copies of the state |

## Real machines

Three virtual machines of 8 cores, before the two fixes below. Their network lost packets and gave iperf3 107 MB/s, so T was 56 s. The methods took turns in one job,
whose digest was that of `mpirun`.

| Main row | Lost, s | Stall, s | Command, s |
|---|---|---|---|
| Replay, chosen by the planner | 22.3, 21.6, 37.3, 29.9 | 17.8, 15.3, 18.3, 13.7 | 73, 70, 143, 126 |
| `--method pre-copy` | 69.1, 64.3 | 49.8, 64.3 | 80, 68 |

The first two lost 0.39 T; the two nodes differ in speed by up to 15%, and that counts as loss. Each twin predicted all of its 1,509 MB. The other two showed two faults, both now fixed:

- In the first pre-copy drain, one stream starved for 8 s. The agent blamed the MTU, aborted that move, and used small packets in that direction from then on, at half the speed.
- There the oldest twin had caught up after a minute, so the last rank got a twin too. It had 12 s to make up 26.

LAMMPS, with 4 ranks of 90 MB and steps of 2 s, stalled for 0.51 to 0.67 s with twins, 1.19 s with pre-copy, and 1.48 and 2.04 s with stop-and-copy. Its twins predicted 89 MB each.
Its steps vary too much there to measure the loss. Its digest was that of an undisturbed job.
