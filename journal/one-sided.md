# One-sided calls

**Problem.** Each one-sided call was a message, which its target had to take in some MPI call. Programs that make
millions of small calls took 7 to 60 times as long as on shared memory, and NWChem 1.3 to 1.6 times, since its targets
compute. A put of 256 MiB of strided data took 1,280 MiB more: a list of 32 million blocks at each end, and the packed data.

## Direct access, or progress for a busy target

| Option | Verdict |
|---|---|
| A thread that serves orders while the target computes | Built only [so that no program hangs](bugs/target-does-not-poll.md), and no way to speed. Natively a put and its flush take 25 to 60 ns. A round trip through the rings takes several hundred even with a target that spins, so no such thread can come within a factor of 3. It would also take the core of a rank that computes, and write pages at moments that a twin cannot repeat |
| `process_vm_writev` | Not built. Ranks are in different pid and user namespaces, and it has no atomics |
| **Windows in shared memory, lent within a node** | Kept |
| Messages only | Kept as `FERRY_PRIVATE_WINDOWS`, since it moves large windows with a shorter freeze |

Only `MPI_Win_allocate` lends. The program's own memory cannot be turned into shared memory while its other threads write to it.

## One implementation for four MPIs

A direct accumulate and one that comes by message must exclude each other, and either may happen in any epoch. So ferry
must own both ways. Open MPI 4 had a component of ours, but the other three built the calls from their own messages. Hooks in
the provider and the BTL would have been two more mechanisms, and would not reach the libraries' locks. So libferry.so now
takes the calls themselves. That brought two things that the library used to supply:

- **Datatypes** are decoded with `MPI_Type_get_contents` into nested strided runs, as small as their description. A cursor
  cuts them into pieces, which also bounds the memory.
- **Reductions** are ferry's own. `MPI_Reduce_local` would run under a lock that other ranks spin on, while another thread
  may hold the library's lock and wait for that one.

## Moving in the middle of an epoch

Locks live beside the window and move with it, so a lock taken directly can be released by an order. The gate does not move.
A first design kept it in the window's memory, where a late borrower that only looks at a closed gate could have been
captured as a visitor for ever.

A borrower that is stopped within an access holds up the lender's flush, and the move is aborted. To go on would lose the
rest of that access, or apply half an accumulate twice.

Dirty tracking sees only the rank's own page tables, and a twin sees only messages. So neither is used for lent memory: it
moves as any memfd does, whole and in the freeze, and the planner gives such a rank no twin.

## Long messages under Open MPI 4

The sender cannot know whether the receiver's data is contiguous, so every message of over 8 MiB is cut: a head that is
matched, then pieces of 4 MiB. The label carries their number, so a probe gives the whole size. Contiguous ends post all pieces at once.

MPICH and Intel MPI pack a message whole before ferry sees it, as Intel MPI does natively. MPICH 5 can be told to use a
pipeline, which cut the extra memory to 22 MiB. But it then copies contiguous data too, and 64 MiB went at 7 GB/s within a node
in place of 18.6 (one run each). Its own choice of protocol needs remote writes, which the provider lacks. Both were left.

| Extra memory for 256 MiB of strided data, Open MPI 4, MiB at the worse end | Before | Within a node | Across nodes |
|---|---|---|---|
| Send | 256 | 12 | 12 |
| Put, get or accumulate | 1,280 for a put | under 1 | 17 |

## Figures

All are from four cores of a machine whose other cores were overloaded. Each is ferry's time over the native launcher's, in
turns: the median of 5 rounds, and the worst. A call with its flush takes 40 to 85 ns.

| 8 bytes within a node | Put or get | Accumulate or fetch | With lock and unlock | Put and fence |
|---|---|---|---|---|
| Open MPI 4 | 2.12, 2.39 | 2.04, 2.33 | 2.09, 2.23 | 1.17, 1.20 |
| The same at 8b9de4b, with a fence in each flush | 2.67, 2.71 | 2.27, 2.39 | 2.30, 2.36 | 1.45, 1.49 |
| Open MPI 5 | 2.41, 2.48 | 2.23, 2.24 | 2.29, 2.31 | 1.84, 1.92 |
| Intel MPI | 0.64, 0.71 | 0.79, 0.81 | 0.07, 0.18 | 1.06, 1.09 |
| MPICH | 0.09, 0.11 | 0.14, 0.14 | 0.03, 0.04 | 0.51, 0.58 |

The benchmark starts MPICH with libfabric, where its own calls take 560 ns. With no settings they took 42 to 63, about as long as ferry's.
Half of an access is two locked instructions: one keeps the service thread from unmapping, and the other enters the gate.

| NWChem, 4 ranks, 9 rounds | Median | Least to most |
|---|---|---|
| Messages only, before 8b9de4b; two runs | 1.44, 1.44 | 1.24 to 1.47 |
| Direct access | 1.11 | 1.04 to 1.19 |
| The first 16 MiB of windows keep their pages: **kept**; two runs | 0.98, 0.96 | 0.82 to 1.08 |

We expected direct access to be enough. But NWChem makes and frees windows all the time, and `fallocate` took 6% of the
samples, since it takes the pages out of every borrower.

**What it costs.** A rank with an idle window of 1 GB was frozen for 1.5 s. With private windows, pre-copy brought that down to
0.08 s, and stop-and-copy took 0.8 s (one move each, over loopback). Standing cost weighs more in a long run, so lending is the default. A pre-copy of the memfd by
digests would remove most of that cost, and is not built. A twin that is forced with `--method replay` soon diverges, which costs only time.

## Checks

- `tests/programs/windows/stress.c` ran under all four MPIs, with and without threads, through 768 moves by all three methods. None
  was refused, and no answer was wrong. It fails if a direct access may pass an order, and the test of the paused neighbour fails if the gate does not wait.
- Of 266 runs of MPICH's one-sided tests, 246 to 249 pass under each MPI. 15 others have datatypes that the test's generator rejects under
  Open MPI, and that reach outside the window under MPICH and Intel MPI. Two ask `MPI_Win_shared_query` of another flavor, and one timed out on the busy machine.
  Two are erroneous programs that ferry does not report: a compare-and-swap on a real, and a lock within a fence epoch.
- Intel MPI's `MPI_Pack` takes another rank's elements for a cyclic `darray` in Fortran's order. ferry's decoding agrees with the other three.
