# Standing cost

**Problem.** While nothing moves, a job should run as fast as under `mpirun`. Within a node, small
messages took up to twice as long as on Open MPI's own rings.

All figures are from an otherwise idle virtual machine with 32 cores (AMD EPYC), three alternating
runs each, and are given run by run. Its host has other tenants: under `mpirun` alone, the same ocean
step took from 3.3 to 6.2 ms. Times within a node also fall into two groups, 0.16 to 0.2 µs and 0.42
to 0.45 µs for 8 bytes on Open MPI. We take them for cores that share a cache (*near*) and cores that do
not (*far*); the guest can neither see nor choose which.

## What was changed

The steps were measured together, so their shares are known only from profiles on a loaded machine.

| Found | Done |
|---|---|
| The ring's writer cleared lines ahead, so each line changed cores twice in a lap | A record's first word names its position, and old ones no longer match. The writer clears a word only if old payload would pass for it |
| The reader had a fence after every read, for a writer that might sleep | A writer sleeps only on a full ring, so one fence in a quarter of a lap is enough |
| Each atomic count in a request weighed as much as a whole function of the protocol | Atomic only under MPI_THREAD_MULTIPLE |
| `std::mutex` has two atomic operations | A lock with one |
| Every MPI_Isend and MPI_Recv made a request on the program's heap | None for a small send or a blocking receive; the others are used again |
| The top line of a profile was a hash table of Open MPI's, searched for the peer of each message | The rank is read from the group's entry |
| A message passes through a dozen files | Link-time optimisation and `-O3` for libferry.so |
| A yield of 25 µs counted as a shared core, which an interrupt can cause (reasoned, not seen) | 200 µs |

## Two ranks within a node

`tests/programs/channels/speed.c`, µs, ferry/mpirun. Before is 9d1826e and after is c641995.

| Test | Before, near | After, near | Before, far | After, far |
|---|---|---|---|---|
| One way, 8 bytes | 0.33/0.20 | 0.26/0.16 | 0.68/0.43, 0.64/0.42 | 0.47/0.45, 0.52/0.42 |
| Allreduce, 8 bytes | 0.53/0.24 | 0.43/0.23 | 0.83/0.63, 1.39/0.58 | 0.62/0.58, 0.63/0.59 |
| Exchange, 1 KiB | 0.66/0.56 | 0.48/0.46 | 1.25/1.08, 1.73/1.51 | 0.96/1.07, 0.97/1.12 |
| Exchange, 16 KiB | 2.7/5.4 | 2.4/5.4 | 6.1/10.3, 8.6/12.9 | 5.5/13.0, 5.8/10.3 |
| Stream, 8 bytes | 0.23/0.08 | 0.19/0.08 | 0.33/0.15, 0.50/0.18 | 0.28/0.12, 0.30/0.13 |
| Stream, 1 MiB | 56/96 | 80/100 | 159/128, 223/99 | 147/126, 174/122 |
| Allreduce, 64 KiB | 23/16 | 23/16 | 37/38, 57/31 | 37/41, 35/38 |
| Strided exchange, 16 KiB | 15/13 | 14/13 | 29/36, 28/25 | 19/22, 28/37 |
| Exchange by MPI_Test | 0.47/0.19 | 0.36/0.19 | 1.28/0.55, 1.00/0.45 | 0.57/0.43, 0.80/0.52 |
| Vain MPI_Iprobe | 0.15/0.05 | 0.09/0.05 | 0.15/0.05, 0.15/0.05 | 0.11/0.09, 0.09/0.05 |
| Added to a wait of 2 ms | 15/3 | 3/1 | 21/3, 29/3 | 3/2, 4/3 |
| Added to a wait of 25 ms | 101/14 | 109/15 | 116/11, 139/17 | 126/13, 119/15 |

## The benchmark's rows

`bench/run --links 10 --repeats 1 --seconds 0.3`, ferry's time over `mpirun`'s. Runs this short cannot
tell 1.03 from 1.00, and within a node one contestant may be near and the other far.

| Row | Before | After |
|---|---|---|
| Latency within a node | 0.82, 1.97, 3.28 | 1.20, 2.76, 3.28 |
| Latency across nodes | 1.05, 0.96, 0.78 | 0.93, 0.68, 0.69 |
| Allreduce, 4 ranks within a node | 1.56, 2.16, 2.76 | 1.32, 1.59, 2.02 |
| Allreduce, 8 ranks across nodes | 1.02, 1.00, 0.90 | 0.90, 0.98, 1.07 |
| Generator within a node | 0.92, 1.16, 0.98 | 0.98, 0.91, 0.77 |
| Generator across nodes | 1.00, 0.97, 1.06 | 1.10, 1.11, 1.05 (see below) |
| Ocean within a node | 1.39, 0.94, 1.02 | 0.60, 1.05, 0.78 |
| Ocean across nodes | 0.80, 1.02, 0.96 | 0.90, 1.03, 1.06 |

These were measured only before the changes, in runs of 0.4 s:

| Row | ferry over `mpirun` |
|---|---|
| LAMMPS step, within a node; across nodes | 0.91, 0.94, 0.92; 1.07, 0.95, 1.02 |
| Bandwidth at 1 MiB, within a node; across nodes | 1.05, 0.56, 0.68; 0.82, 1.00, 1.00 |
| Rate of 8-byte messages, within a node; across nodes | 0.65, 0.56, 0.53; 9.4, 8.1, 8.3 |
| Peak memory with 26 neighbours (one short run, loaded machine) | 32.1 MB against 33.0 |

## A wrong guess: holding fewer writes

Small TCP writes are held from the fourth on, and a program that then computes loses their overlap. So
c641995 held them only from the ninth. Six sends of 2 KiB followed by 100 µs of computing then took
1.04, 1.08 and 1.01 times `mpirun`'s time, where they had taken 0.94, 0.97 and 0.86, and the generator
across nodes got slower too. A send costs about 6 µs here, which is more than the overlap gains. It is
the fourth again; the rows above were not measured once more. On a real wire, with cheaper calls and a
longer flight, the balance may tip the other way.

## Holding a burst until its last message

With 8 ranks on two nodes the generator sends about four messages a step on each TCP link. Holding from
the fourth saved no call at all: sending took 27% of the cores' time, and 25% under `mpirun`.

| Option | Outcome |
|---|---|
| Hold every small write until the next poll | Only reasoned about: a program that sends and then computes would always lose its overlap |
| A timer for each hold | Only reasoned about: setting it costs a good part of the call that is saved |
| A link learns how many messages come between two polls, and the last takes the others along | Built. A burst that recurs waits for no timer, and a lone message on a link without bursts is never held |

A wrong prediction costs the time until the next poll, or 4 ms, and ends holding for a hundred times as
long. The timer was 1 ms, which woke the service thread on the program's core in every step. A sweep that
computes between its sends must not have them gathered, or its pipeline is gone. So a burst may take 30 µs,
and 5 µs and 0.5 µs a KiB for each message; a slower one counts as a wrong prediction.

## Taking turns on a core

With two ranks to a core, a rank spun for 20 or 60 µs while its peer needed the core. Now a yield after
which another thread ran (`getrusage` says so) and soon gave the core back makes the thread yield after
every vain poll. Eight such turns excuse one slow yield; otherwise it sleeps as before.

These are from the shared machine while it was busy, as ferry's time over `mpirun`'s with
`mpi_yield_when_idle`, in medians of three to five alternations:

| Version | Allreduce, 2 ranks a core | 8 ranks a core | Generator, 2 a core | Step of 256 ranks on 2 cores, ms |
|---|---|---|---|---|
| Before | 13 to 24 | 11 | 1.20, 1.31 | 65, 81, 83, 84, 89 |
| Turns must outnumber the yields that switch to nobody | 4.3, 12 | | | |
| One turn is enough; slow from 200 µs | 1.45 | 6.2 | | |
| Slow from 500 µs | 2.8 | 1.9, 2.4 | 1.18, 1.23 | 87, 92 |
| Slow from 400 µs, weighed by its length | 1.6 | 2.6 | 1.32 | 97, 100 |
| Slow from 1.2 ms (built) | 1.5, 1.9 | 1.9 | 0.92, 1.08, 1.14 | 107, 110, 116 |

The first version failed because the kernel mostly leaves the core with a thread that yields, though
another is ready. The price of the last is paid by 128 ranks to a core, which are 1.3 times slower; a
few to a core are far more common. A shorter spin before a sleep, 5 µs for 60, changed nothing.

With a busy loop on every core, the generator across nodes took 3.6 ms a step (3.7 before) against
`mpirun`'s 12.2, so an earlier run in which ferry was 1.7 to 4 times slower under load was not reproduced.

## Both changes, against 8690fac

Eight pinned ranks on the shared machine, in µs a step: median (least-most) of seven alternations, or of
five in the last three rows. The ocean model and LAMMPS show the machine's noise and no change.

| Row | `mpirun` | Before | After |
|---|---|---|---|
| Generator across nodes | 1198 (1049-1344) | 1162 (1083-1850) | 1022 (915-1107) |
| Generator within a node, 2 ranks a core | 1169 (1122-1279) | 1500 (1273-1581) | 1162 (1094-1485) |
| Generator across nodes, 2 ranks a core | 1997 (1717-2297) | 2644 (2119-3223) | 2147 (1810-2328) |
| Ocean across nodes | 3066 (2484-8357) | 3121 (2683-4378) | 2907 (2756-3381) |
| LAMMPS across nodes | 4944 (4654-6975) | 4256 (3413-4843) | 4193 (3424-4519) |
| Allreduce within a node, 2 ranks a core | 10.1 (9.6-10.9) | 251 (45-269) | 19.8 (17.0-20.5) |
| Allreduce across nodes, 2 ranks a core | 55 (49-62) | 250 (193-273) | 69 (66-75) |
| 64 messages of 8 bytes across nodes, 2 ranks | 791 (675-986) | 87 (80-98) | 54 (38-56) |

Rings of 512 KiB in place of 256 did not speed up the generator within a node: 522 against 511 µs.

## A failed attempt: inlining the whole path

Between two engines in one thread a message costs 140 ns, and no line has more than 3% of that but the
lock (12%) and the fence. `gnu::flatten` on the four entry points saved about 20 ns there. In libferry.so
the link had not ended after ten minutes, so it was dropped.

## Small messages, a second time

A bare ring between far cores takes 230 to 310 ns one way, and Open MPI 440. ferry took 550, so the
gap lay in its own code: a small allreduce ran about 3,800 instructions, 3,000 of them ferry's. It uses the
same algorithm as under `mpirun`.

Runs one after the other could not resolve 5% on the busy machine. So the contestants stayed alive and took
turns of milliseconds on the same cores, or one job switched between variants. Shares are from different
hours and do not add up.

| Found | Done | Gain |
|---|---|---|
| Two allocations and a walk of the outbox came before the write, and each receive went into two hash tables | A message with nothing ahead of it is written first, and its frame and copy share a block. Receives are hashed only after a search has passed 32 | Together, 10% of latency and of an allreduce |
| In a stream each record waited for its line to leave the reader's cache | The writer prefetches the next record's lines for writing, and the reader the rest of a record | Stream 255 to 158 ns; exchange of 1 KiB 1,137 to 878 |
| The fence after a write waited for that line too | The writer looks for a sleeper without one, and again with one at its next poll. A reader that falls asleep in just that moment waits for that poll, or up to 40 ms for the service thread | 4% of an allreduce |
| Calls between short functions | Higher limits for inlining | 3% |
| Each visit of the service thread counted as a turn on a shared core, and cost 256 yields | Only a switch during the yield counts | Allreduce of 4 ranks 1.51 to 1.38 µs |
| epoll was asked about the sockets of rings every 256 polls | Every 4,096, and at each visit of the service thread | 3% by the count of calls; lost in the noise |
| With Open MPI 5's own header, 8 bytes needed two lines | The counts in a frame's header have 32 bits | 22 bytes: 515 to 454 ns |

Two far ranks, time over Open MPI 4's: median (least-most) of 7 sets of 100 turns. Before is c581a64, after ffaf322.

| Test | Open MPI, ns | Before | After |
|---|---|---|---|
| One way, 8 bytes | 500 | 1.21 (1.18-1.26) | 1.04 (1.00-1.07) |
| Allreduce, 8 bytes | 712 | 1.27 (1.24-1.49) | 1.03 (0.98-1.08) |
| Stream, 8 bytes | 169 | 1.79 (1.65-1.84) | 1.11 (1.03-1.15) |
| Exchange, 1 KiB | 1,567 | 1.17 (1.13-1.32) | 0.97 (0.94-1.03) |
| Exchange, 16 KiB | 6,220 | 0.86 (0.81-0.94) | 0.84 (0.80-0.91) |
| Stream, 1 MiB, against two copies | 185,000 | 0.93 (0.85-1.00) | 0.95 (0.87-0.96) |

That was the best hour for the allreduce: a little before ffaf322 it gave 1.17 to 1.20 with two ranks, and
1.25 to 1.38 with four (1.75 before). On an idle machine, 108 runs of 8 bytes one way gave about 430 against
420 ns between far cores, and 186 against 165 between near ones.

Over loopback TCP, taking turns, one way, allreduce and exchanges took 0.97 to 0.98 of the time before (0.92-1.02).
Five runs one after the other had given 1.23 for one way, with times from 6 to 13 µs.

| Tried and dropped | Outcome |
|---|---|
| A lock biased to the main thread, which others revoke by `membarrier` | Built, in 110 lines. With the atomic exchange put back, an allreduce took 639 ns against 646 |
| `pause` in a vain poll | The bare ring went from 310 to 230 ns, but ferry from 563 to 611 |
| Ending a poll at the first link that has something | No change with 4 ranks |
| `std::ranges::copy` into the ring | GCC 12 makes a loop of it, and 16 KiB took 6.0 µs for 3.6 |
| Blaming the limit of 1.2 ms for all that 256 ranks on 2 cores had lost | 200 µs gives 86 to 90 ms a step, against 90 to 106. The rest of the profile is flat, so the limit stays |

## The ocean model

Within a node its step took 1.07 of `mpirun`'s, under `ferry run --native` too. We first took that for noise, and
then for ranks that the host had drawn onto one chiplet. It is neither: on an idle machine, in random order, 109 rounds
gave 1.05 for ferry, 1.09 for `--native` and 1.01 for `mpirun` against itself, and a single rank shows it as well.

One rank, `--grid 257 --tracers 8`, over the time under `mpirun`. Each figure is the median of 17 or 18 rounds.

| Started by | As it is | With its fields on a heap that never shrinks |
|---|---|---|
| `mpirun` | 1 | 0.72, 0.71, 0.72 |
| No launcher, and nothing of ferry's | 1.11, 1.10, 1.10 | |
| `ferry run --native` | 1.14, 1.14, 1.16 | |
| `ferry run` | 1.08, 1.11, 1.15 | 0.71, 0.72, 0.71 |

The last column has `MALLOC_MMAP_THRESHOLD_=30000000 MALLOC_TRIM_THRESHOLD_=99000000 MALLOC_TOP_PAD_=8000000`.
So the model's pace hangs on how malloc serves its fields and temporaries, and start-up under `mpirun` happens to
leave that a little better. Whether fields that share their page offset or pages that are faulted in again cost the
time was not separated. ferry sets none of these variables: they would keep a program's freed memory, and
they help `mpirun` just as much.

## Large messages within a node: nothing was gained

**Problem.** At 1 MiB ferry had 0.69 of `mpirun`'s bandwidth. It copies twice and no more: for 800 MiB
of messages, `memcpy` moved 800.1 MiB in each rank.

A throw-away pair of processes tried other ways, in 160 rounds of shuffled order on a busy machine with Linux 7.3.
A ping-pong around each turn told near from far; about 137 rounds were far and 19 near. *Stream* is the benchmark's
pattern. In *warm* the sender rewrites one buffer, in *cold* both walk through 256 MiB, and in both the receiver
reads every line. Figures are medians of the speed over that of today's ring in the same round.

| Way | Far: stream, 1 MiB | Warm, 64 KiB | Warm, 1 MiB | Cold, 64 KiB | Cold, 1 MiB | Near: stream | Warm, 1 MiB |
|---|---|---|---|---|---|---|---|
| Today's ring, in GB/s | 6.0 | 4.8 | 5.5 | 3.4 | 3.9 | 9.2 | 10.0 |
| The same again, for the noise | 1.00 | 1.03 | 1.01 | 0.97 | 1.02 | 1.00 | 1.06 |
| Records of 4 KiB for 16 | 0.82 | 0.95 | 0.87 | 1.02 | 0.94 | 0.81 | 0.90 |
| Of 32 KiB | 1.00 | 1.02 | 0.99 | 0.88 | 1.03 | 1.03 | 1.00 |
| Of 64 KiB | 1.05 | 0.85 | 1.01 | 0.73 | 1.01 | 1.03 | 1.02 |
| A ring of 1 MiB for 256 KiB | 0.98 | 0.94 | 0.96 | 0.96 | 0.98 | 0.69 | 0.86 |
| Payload that starts on a line | 0.99 | 1.02 | 1.01 | 0.98 | 0.99 | 1.00 | 0.99 |
| `rep movsb` for `memcpy` | 0.97 | 1.01 | 0.99 | 0.97 | 1.00 | 1.01 | 0.99 |
| A loop of SSE2 | 0.55 | 0.58 | 0.59 | 0.73 | 0.66 | 0.68 | 0.88 |
| A loop of AVX-512 | 0.59 | 0.60 | 0.61 | 0.78 | 0.70 | 0.85 | 0.92 |
| The reader prefetches the whole record | 0.97 | 1.02 | 0.99 | 0.99 | 0.98 | 1.05 | 0.99 |
| Or the start of the next | 0.96 | 1.01 | 0.97 | 0.99 | 1.02 | 0.90 | 1.06 |
| The writer prefetches the whole record | 0.76 | 0.94 | 0.89 | 0.87 | 0.86 | 0.65 | 0.88 |
| Stores into the ring that bypass the cache | 0.93 | 0.90 | 0.90 | 1.05 | 1.01 | 0.54 | 0.53 |
| For every third record only | 1.00 | 1.01 | 0.95 | 1.00 | 0.99 | 0.77 | 0.77 |
| One copy: `vmsplice` into a pipe, and `read` | 0.35 | 0.40 | 0.39 | 0.53 | 0.50 | 0.33 | 0.65 |
| One copy: `process_vm_readv` | 0.34 | 0.41 | 0.40 | 0.52 | 0.48 | 0.24 | 0.46 |

At 256 KiB and 8 MiB no way gained more than 9% between far cores. Shorter trials also lost or changed nothing: the
writer prefetching its source (0.92 to 0.97), and the reader flushing the ring's lines (0.60) or bypassing the cache itself
(about 1.0 in the stream, and 0.6 once it reads what it got).

**Choice.** The ring stays as it is. The only gain in the stream, 5%, costs halos 15 to 27%.

Wrong guesses:

- **That the writer only waits for the reader's cache.** It is in `memcpy` 88% of the time, and stores that bypass the cache
  cut that to 52%. But the reader then fetches from memory, and goes from 76% to 92%.
- **That one copy beats two.** Here Open MPI itself made 1.7 to 3.4 GB/s with one, and 3.9 to 24 with two, in 11 runs each.
  So on this machine the same ferry had 1.22 (0.90-1.76, 8 rounds) and 1.10 (1.00-1.74, 10 rounds) of `mpirun`'s
  better way. That is a slower rival and no gain: the 0.69 of the idle machine with Linux 6.18 stands. Why one
  copy is so slow here was not found out.

`vmsplice` needs no pid, and kept pace with `process_vm_readv` throughout. So it might close the gap where one copy
is fast, which could not be measured. It would cost a pipe for each direction of a link, a second path whose pages
a move must drain, and a choice at run time, since here it loses more than half.

## What was still missed then

- **A small allreduce within a node,** and 8 bytes between near cores. The profile is flat: no function of
  ferry's has more than 6%. A receive's request and its posting, before the send, are the largest part.
- **40,000 messages a second across nodes.** By arithmetic, a step of the generator puts 0.49 MB on the link each way,
  which is 0.40 ms at 10 Gbit/s, and then computes for 0.33 ms. That allows 36,000 a second unless the two overlap.
- **1 MiB between far cores.** Open MPI copies once, with `process_vm_readv`. Ranks are in separate pid
  namespaces and cannot name each other, so ferry copies twice. No other way of copying
  [was faster](#large-messages-within-a-node-nothing-was-gained).
- **Ranks that share a core** still sleep for up to 0.5 s after a spell of long computing, start-up
  included, and a small allreduce then takes about 200 µs. Once they take turns it takes 8.
- **Programs with one message for each neighbour**, like the ocean model and LAMMPS, give holding nothing
  to gather. They run at `mpirun`'s speed, and not at 0.9 of its time.

## Against 0.3.0, as an ordinary user

**Problem.** The published figures were of root's jobs, and no run had set the present code against 0.3.0. So a regression would not have shown, and the cost of the bound in flow control and of the note that each program leaves at its exit was unknown.

14f9e0fc and a688ae41 took three turns as `nobody`, on a virtual machine that ran nothing else. Both ran the later commit's `bench/interfaces --repeats 1 --ferry`, so each job had a native one beside it.
[The cost with no drain](../docs/reference/standing-cost.md) has the ratios. A cell here has the microseconds of 0.3.0's three turns, and after the arrow the later commit's.
In the first turn the host withheld 78 and 141 CPU seconds, and in the others under 2. A dash is a row that the first turn did not reach in its 35 s.

| 8 nodes of 4 ranks | Open MPI 4 | Open MPI 5 | MPICH | Intel MPI |
|---|---|---|---|---|
| Halo of 26, 1 KiB | 602 315 320 → 12400 152 154 | 428 368 347 → 1120 187 174 | 14500 357 338 → 5880 600 177 | 372 454 323 → 8220 230 160 |
| That halo and a sum | 1120 405 435 → 23700 412 328 | 577 452 413 → 757 626 437 | 3210 869 447 → 14300 430 357 | 560 423 406 → 4680 404 383 |
| The same after 325 µs ±10% of computing | 16600 740 714 → 3500 742 661 | 893 752 726 → 3030 888 718 | 2180 774 805 → 6050 750 717 | 878 737 734 → 1060 726 689 |
| Halo of 26, 64 KiB | 6490 4100 4150 → 22600 3690 4510 | 3610 3520 3430 → 4880 6630 3620 | 14600 3820 4160 → 12900 3630 4540 | 4120 3480 3710 → 13600 3690 4020 |
| Allreduce, 8 bytes | 79.3 76.3 64.1 → 55.4 43.9 39.2 | 74.5 72.4 163 → 43.7 72.2 36.3 | 93 75.6 65.6 → 88.7 48.6 41 | 74.1 77 61.7 → 50.1 45.3 38.5 |
| Allreduce, 4 KiB | 119 120 98.9 → 143 67.6 64.4 | 108 102 211 → 69.6 70.3 58 | 168 128 96.9 → 89.6 75 62.2 | 115 121 91.1 → 108 77.6 62.1 |
| Uneven teams, up to 3 KB | 617 374 423 → 375 380 319 | 410 325 305 → 44400 334 311 | 336 486 325 → 689 352 300 | 433 366 316 → 58900 373 308 |
| Uneven teams, up to 300 KB | 896 671 1050 → 611 656 595 | 644 630 675 → 15400 772 594 | 838 634 648 → 692 667 612 | 684 658 589 → 39500 684 561 |

| One node | Open MPI 4 | Open MPI 5 | MPICH | Intel MPI |
|---|---|---|---|---|
| Round trip, 8 bytes, 2 ranks | 0.483 0.538 0.877 → 1.1 0.439 0.911 | 0.572 1.08 1.05 → 1.09 1.12 1.05 | 2.82 3.13 3.14 → 4.43 3.26 3.15 | 0.591 1.05 1.04 → 1.45 1.07 1.07 |
| Stream, 8 bytes, 2 ranks | 2.15 2.17 2.93 → 4.34 2.42 3.14 | 3.35 4.92 5.53 → 5.91 4.71 4.66 | 6.54 7.55 7.38 → 10.3 7.67 7.49 | 3.28 4.49 4.46 → 6.69 4.48 4.35 |
| Round trip, 1 MiB, 2 ranks | 100 97.5 344 → 458 96.9 335 | 99.3 363 334 → 130 334 332 | 104 350 337 → 136 333 327 | 113 345 336 → 526 323 323 |
| Halo of 26, 1 KiB | 48.7 81.2 85.7 → 11400 83.4 47.6 | 1980 56.6 59.4 → 5640 99.4 91.8 | 64.9 62.2 115 → 250 77 83.2 | 64.9 90.2 91.1 → 9360 99.2 51.7 |
| Halo of 26, 64 KiB | 3840 4840 4670 → 8390 5180 3330 | 13200 2950 2810 → 9280 4300 4090 | 4630 3560 5300 → 7970 3640 3860 | 3660 3850 4200 → 5250 3560 3320 |
| Allreduce, 8 bytes | 7.72 2.99 2.94 → 6.28 6.66 3.02 | 36.8 3.42 2.66 → 4.5 3.71 2.58 | 18.2 2.49 3.22 → 4.35 4 2.55 | 76 2.57 2.44 → 5.89 4.31 3.18 |
| Allreduce, 64 KiB | 168 99.9 98.8 → 126 182 140 | 1170 95.4 101 → 125 167 101 | 238 97.1 90.7 → 169 124 97.6 | 6440 107 93.5 → 176 166 102 |
| Reduce of reals, 8 bytes | 14.9 4.03 4.88 → 6.4 6.44 5.75 | 2140 4.32 4.28 → 5.81 4.87 4.92 | 55.5 12.3 13.7 → 20.7 13.3 11.6 | 12300 3.45 2.91 → 4.79 7.18 3.23 |
| All-to-all, 64 KiB | 10500 7700 5830 → 6490 5180 5850 | 42800 3540 3690 → 6280 4700 3740 | 15700 3640 3300 → 3670 7790 4930 | 46000 3700 3840 → 5530 5200 3710 |
| Uneven teams, up to 3 KB | - 14.9 9.49 → - 10.6 9.84 | - 10.1 9.2 → - 10.3 9.12 | - 17.6 14.9 → - 10.6 8.88 | - 9.61 15.9 → - 10.4 9.5 |
| Uneven teams, up to 300 KB | - 694 339 → - 374 432 | - 391 399 → - 406 428 | - 679 411 → - 394 624 | - 444 416 → - 402 395 |

An earlier series set 14f9e0fc against 450a5307, under Open MPI 4. The host withheld 187 and 52 CPU seconds in the first two turns of 0.3.0, and 126 in the first of the later commit. So 0.3.0 has only one quiet turn there.

| Under ferry / natively | 0.3.0 | 450a5307 |
|---|---|---|
| The generator on 8 nodes, s | 18.64/11.43, 7.16/8.96, 2.74/2.75 | 14.64/8.28, 2.04/2.89, 2.08/2.95 |
| LAMMPS on one node, s | 8.78/4.88, 5.92/4.80, 4.72/4.85 | 7.29/9.86, 4.84/4.85, 4.93/4.84 |
| LAMMPS on four, s | 10.70/6.94, 5.06/4.98, 5.12/5.05 | Out of time, 4.96/4.98, 5.01/5.10 |
| Halo and sum on 8 nodes, as a ratio | 4.95, 15.54, 1.97 | 0.78, 0.55, 1.09 |
| Uneven teams of up to 3 KB on 8 nodes, as a ratio | 29.44, 43.60, 1.15 | 3.17, 1.00, 1.29 |
| The same of up to 300 KB | 26.60, 15.78, 1.20 | 1.04, 2.36, 1.05 |

The baseline 9d1826e was not timed again.

**Gains.** Between nodes, a short halo mostly takes about half of 0.3.0's time, and a short sum about two thirds. The uneven teams gain nothing there, and take 1.1 to 1.3 times as long as under Open MPI.

**Flow control costs nothing that shows.** In the last turn, a round trip of 8 bytes took at most 0.04 µs longer than in 0.3.0 under each MPI, and a stream was 7% slower at worst.

**Starting a program has become slower.** A rank's loop of 500 times `/bin/true` took 0.777, 0.767 and 0.755 s in 0.3.0, and now takes 1.156, 0.831 and 0.833 s. Under `mpirun` the quiet turns took 0.42 s.
That is 0.14 ms more for each program. It bounds the cost of the note at the exit, which was not timed apart from the other changes to the preloaded library.

**Three turns cannot settle two more rows.** Within a node, a short `MPI_Reduce` of reals took 13 to 60% longer than in 0.3.0 in both quiet turns under both Open MPIs, and an allreduce of 64 KiB 40 to 80% longer under Open MPI 4. Neither was traced.
The 0.3.0 of the disturbed turn was slower in both. LAMMPS on one node, at 1.00 and 1.02 against one quiet 0.97, is as uncertain.

### A larger inbox gains nothing

The worst gap is the halo of 64 KiB within a node. We believed that its 26 messages overflow the inbox's 32 blocks, and then trickle through rings of 2 KiB. Two variants ran in the same turns, under Open MPI 4.
They were edits of three constants and one line in `src/link/inbox.h` and `ring_link.cpp`, made in the benchmark's build, so no commit has them.

| Microseconds | Halo, 64 KiB | All-to-all, 64 KiB | Halo, 1 KiB |
|---|---|---|---|
| As it is | 8,390, 5,180, 3,330 | 6,490, 5,180, 5,850 | 11,400, 83, 48 |
| 128 blocks, of which a link still fills 16 | 10,900, 3,600, 3,500 | 29,600, 3,700, 4,110 | 3,720, 56, 49 |
| That, and a long message waits for a block | 4,090, 4,630, 3,320 | 7,080, 5,200, 4,660 | 80, 77, 54 |

The halo's best turn is the same in all three, and the native one takes about 750 µs. The all-to-all may gain a quarter from the larger inbox, but the third row does not confirm that, and each rank could take 1.5 MB more. So nothing was changed.
In two profiles of the halo, `memmove` had 51 and 56% of the ranks' time, and the polls 34 and 26%. A third did not name `memmove`. So the copies alone take over twice the native time, and only fewer copies can close this gap.

### What stands in the way of each target

The targets are ferry's time over the native one, under all four MPIs. The figures are the four medians.

| Row | Target | Now | What stands in the way |
|---|---|---|---|
| A short sum on 128 nodes or more | 0.8 | On 8 nodes, 0.33 to 0.87 | No run has had 128 nodes with a core for each rank. MPICH's sum of 8 bytes misses, and has no profile |
| The halo of 26 with a sum | 0.5 | 0.57 to 1.23 | Under Open MPI 4 the halo takes 153 µs and the sum 42, but together they take 330 to 410. We suppose that the sum lines the ranks up, so that a step pays for the whole path through boxes and mates, which halos alone overlap; or that [bundles are suspended](bundles.md#the-result). Neither was counted. Even the two parts' sum would be 0.45 to 0.5 |
| The halo of 6 | 1.0 | Not measured | The benchmark has no such row. Bundles need 8 peers, so they leave it alone |
| The generator's messages a second | 40,000 | 50,000 | It is met on loopback, under Open MPI 4. A link with a limit was not tried |
| A short `MPI_Reduce` | 1.0 | 1.30 to 2.69 | Reals stay with the library, since [the root alone cannot promise the same bits](shared-rounds.md#a-short-mpi_reduce) |
| Halos of 64 KiB within a node | 0.9 | 2.36 to 5.41 | The copies, as above. One copy needs the sender's buffer to be lent, and taken back before `fork`, `munmap`, `madvise` and a move. That is not built |
| Sums of 64 KiB; all-to-all | 0.6; 0.8 | 0.55 to 1.81; 2.32 to 4.47 | The same lending |
| 8 bytes within a node | 1.2 | Round trip 1.12 to 1.34; stream 0.55 to 1.86 | The profile [is flat](shared-rounds.md#quiet-rings). One object for request, receive and completion was not tried |
| Real applications | 1.0 | LAMMPS 0.98 to 1.02 in quiet turns | That is within the noise of the target. The other three were not timed again |
