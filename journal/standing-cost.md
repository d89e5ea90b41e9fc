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

## What is still missed

- **8 bytes within a node.** About 0.1 µs more than Open MPI each way, spread thinly over the numbering,
  the copy for a resend, the lock and the fence. A lock biased to one thread and `membarrier` in place of
  the fence were only reasoned about: they interrupt the program's cores whenever the service thread looks.
- **1 MiB between far cores.** Open MPI copies once, with `process_vm_readv`. Ranks are in separate pid
  namespaces and cannot name each other, so ferry copies twice. Stores that bypass the cache were not tried.
- **Ranks that share a core** still sleep for up to 0.5 s after a spell of long computing, start-up
  included, and a small allreduce then takes about 200 µs. Once they take turns it takes 8.
- **Programs with one message for each neighbour**, like the ocean model and LAMMPS, give holding nothing
  to gather. They run at `mpirun`'s speed, and not at 0.9 of its time.
