# The other MPIs, looked at again

**Problem.** What is right under an MPI's own launcher must be right on ferry. Our corner programs were
written against Open MPI 4, so we ran some 510 programs of MPICH 5.0.1's test suite under each of
MPICH, Intel MPI and Open MPI 5, moving ranks all the while, and each one that failed natively as well.

## What it found

| Found | Options | Done |
|---|---|---|
| `MPI_Bsend` with no room to spare | Copy every send at once: cures it only up to 256 KiB. Wait for room: the library has called its error handler by then. Attach more | More: address space that costs nothing until it is used |
| MPICH took over 25 s for 100,000 calls on its own window, and 0.6 s on an idle core | See below | ferry looks at MPICH's segment before it sleeps |
| Intel MPI's threads took over 25 s where its own run took 2 | The thread that sleeps in ferry holds the library's lock | No sleep under `MPI_THREAD_MULTIPLE` |
| No second session under MPICH | | The port can be opened again |
| No session under Open MPI 5 | A number for the group from rank 0, or a hash | A hash of name, members and count: no message |
| Open MPI 5 aborted on an atomic that the provider lacked | Add them all, or let it build them from messages | A BTL of our own, see below |
| Its dynamic windows gave range errors | They do natively too, but seldom: a rank reads the count of pieces, and then the list | One piece for all memory |
| With that BTL, a rank that watched its own window starved the others | It made progress only while it held the lock | Progress after `MPI_Win_unlock` |

The slow window was first taken for a quadratic queue, and then for MPICH's 16-bit sequence numbers.
It was 200,003 vain polls in a row: MPICH counts a rank as local to itself whatever it is told, and serves
one piece from its own segment for each poll. On a shared core ferry slept after every 16. No setting
turns that path off, and the time between polls does not tell work from noise. The segment, cut to three
cells, is summed before each sleep.

Left as they are, since the libraries do the same on libfabric's tcp provider: the three faults that
[mpi.md](../docs/reference/mpi.md) lists for MPICH and Intel MPI.

After the fixes some 485 programs ran again under each, with 2,500 moves in all. 479 passed under MPICH,
476 under Intel MPI and 454 under Open MPI 5; 5, 8 and 30 of the others fail natively too. The rest are
those faults, and programs that are only slow. The slowest 20 were left out, and a sample of them was run
by itself:

- Millions of small one-sided calls take 23 to 34 s under MPICH and Intel MPI, and natively 4 or less. Under Open MPI 5
  two such programs did not end in 60 s; one, cut short, was right and took 180 µs a call.
- 20,000 fences on a window of one rank took over 20 s on shared cores. Each polls once in vain, and
  ferry takes that for a wait. Fences that do wait should sleep, so it was left.
- Open MPI 5's many `MPI_Comm_idup` at once often do not end, natively as on ferry.

## After the bounds on queues

The parts rma, pt2pt, coll, datatype, io and threads of MPICH 4.2.3's suite ran once more, on a machine with four times more busy threads than cores and with 40 s for each run.
Left out were runs that need MPICH's own settings, over 16 ranks or over 3 GB, and programs that an MPI cannot build. The programs with pools of datatypes ran with two each.
For the runs with moves, some MPI calls were delayed, so that a short program lasted for a few moves. Each run that failed was repeated under the MPI's own launcher.

| MPI | Runs | Passed with no move | Passed with moves | Moves | Fail natively too | Time out natively too |
|---|---|---|---|---|---|---|
| Open MPI 4 | 620 | 601 | 601 | 1,783 | 13 | 6 |
| MPICH | 651 | 645 | 645 | 1,733 | 3 | 3 |
| Intel MPI | 652 | | 640 | 1,845 | 9 | 3 |
| Open MPI 5 | 646 | | 621 | 2,186 | 16 | 5 |

The provider then [stopped offering injects](bugs/isend-waits-for-absent-rank.md). These runs came after that, with the parts comm, attr, init, part and session, and without the three slowest programs:

| MPI | Runs | Passed | Moves | Fail natively too | Time out natively too |
|---|---|---|---|---|---|
| Open MPI 4 | 688 | 665 | 2,330 | 16 | 5 |
| MPICH | 766 | 761 | none | 5 | 0 |
| Intel MPI | 767 | 754 | 2,043 | 13 | 0 |

Six runs in the two tables passed natively and not on ferry:

| Program | Cause |
|---|---|
| `mt_iprobe_sendrecv`, Open MPI 5 | The library's probe reads a message after it has unlocked its queue, while another thread may receive it. Repeated, it failed natively in 8 of 10 runs |
| `comm_idup_isend`, Open MPI 4 | Several `MPI_Comm_idup` at once. Repeated, it did not end natively in 5 of 12 runs, and on ferry never |
| `sendflood` and two runs of `dup_leak_test`, Open MPI 5; `ctxsplit`, Open MPI 4 | Slow on shared cores. With more time and no move, `sendflood` passed in 60 s, the shorter `dup_leak_test` in 34 s and `ctxsplit` in 46 s; natively they took 5, 2 and 17 s. The longer `dup_leak_test` was not repeated |

## A BTL for Open MPI 5

| Way | Verdict |
|---|---|
| btl ofi, with more atomics | Its fragments of 4 KB are a constant, so each larger message takes four trips |
| cm and mtl ofi, with wrappers | The fastest, but 5.0.10's source still has the defects that lost it Open MPI 4 |
| Our pml and osc | They need requests, communicators and datatypes from headers that no package here has |
| A BTL, with its few structs spelt out | **Kept.** ob1 matches, as it does natively, and the sizes are checked at the start |

It also frees Open MPI 5 from needing libfabric.

## Standing cost

docs/reference/mpi.md at 73ba6eef has the ratios. The medians behind them, ferry / mpiexec, in ms for a step and
µs for 8 bytes, with 4 ranks a node on an idle machine with 32 cores:

| | Step within a node | Step across nodes | 8 bytes within a node | 8 bytes across nodes |
|---|---|---|---|---|
| MPICH | 0.635 / 0.685 | 1.17 / 1.71 | 1.88 / 1.75 | 13.6 / 14.3 |
| Intel MPI | 0.544 / 0.531 | 0.936 / 1.17 | 0.545 / 0.451 | 11.2 / 13.2 |
| Open MPI 5 | 0.589 / 0.584 | 1.01 / 1.12 | 0.598 / 0.417 | 11.3 / 13.2 |

Single runs on a machine with a load of 100 had given 1.29, 1.15 and 2.15 across nodes. For MPICH and
Intel MPI that was not borne out: three idle runs before any tuning gave 0.96, 0.74, 0.77 and 0.87, 0.75,
0.93. Open MPI 5, with our BTL and fragments of 64 KiB, gave 1.30, 1.09 and 1.14 there.

| Open MPI 5, 6 ranks on 2 stand-in nodes, busy machine | Step, ms: median (range) of 7 |
|---|---|
| `--native` | 0.84 (0.75-0.91) |
| Fragments of 64 KiB | 0.85 (0.79-0.87) |
| Of 256 KiB: **kept** | 0.72 (0.67-0.80) |
| Open MPI 4 on our pml, which copies twice less | 0.65 (0.62-0.70) |

32 receive buffers were no better than 8. Small messages that skip the heap, and a buffer that is posted
after the answer, took 8 bytes within a node from 0.66 to 0.61 µs, which is within the noise. That mark is
missed: a message is matched twice, by the endpoint and by ob1, on top of what
[Open MPI 4 pays](standing-cost.md).

## The ocean model

MPICH's and Open MPI 5's wheels have no Fortran library at all. Intel's has `mpi` for gfortran, but
`mpi_f08` only for its own compiler. Debian's bindings, of MPICH 4.0 and Open MPI 4.1, call only C
functions, and run on the wheels' libraries unchanged. The digest and the history file equal the native
ones. The printed energy differed in its last digit under MPICH and Intel MPI, which add within a node
first, so the test tells both runs not to.
