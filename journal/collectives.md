# Collectives that use the node

## The problem

MPI is told that each rank is alone on its node, so that no sum depends on placement. Its collectives then use only messages. With 4 ranks a node that cost little. With 32, a barrier
took 1.9 to 11 times as long as under the MPI's own launcher, and an 8-byte allreduce 1.6 to 13 times. A prototype with one fixed tree in shared memory was fast, but changed the last bits of sums.

Three things had to hold at once: the library's bits, a move at any point, and replay.

## The order of a sum

| Option | Verdict |
|---|---|
| One fixed tree | Changes results |
| Repeat each library's tables and algorithms | Not built. Intel MPI has no source, and chooses by the CPU. Each release and each file of settings can change the choice |
| Find the tree by sums that absorb small terms | Not built. It is exact, but takes about 1.5 calls for each rank, for every count |
| **Trace the library, and check the trace** | Chosen |

The trace is one call with a commutative user operation, whose elements are the numbers of terms. It gives the tree of every element, so a ring's sections come out too.
A library may take another algorithm for its own `MPI_SUM`. To see how often, sums by both kinds of operation were compared on 4 to 32 ranks, for counts from 1 to 2^19. They were equal for allreduce, reduce and
reduce-scatter under all four MPIs, except for MPICH's `MPI_Reduce` from 4 KiB on. So the trace of an allreduce is a second guess for a reduce.

A traced order is used only after it has given the library's own sums on at least 256 samples. That is a test and no proof. Its terms nearly cancel in pairs, so that no rounding is lost in a large partial sum.

The tree does not fix everything. Of two NaNs the first operand wins, and so it does in a maximum of two zeros. Which comes first is the compiler's choice, and may differ between a loop's body and its
remainder. So such a call is repeated by the library. That needs all ranks, which is why a short `MPI_Reduce`, in which most ranks do not wait, is taken over [only for integers](shared-rounds.md#a-short-mpi_reduce).

## Shared memory that a rank can leave

Group memory ties its ranks together, and lent memory makes a move wait for visitors. A board does neither. Each post is either on it for all readers or for none, by one compare-and-swap for
each seat, which only happens once the board is closed. A leaving rank copies what it has not read. The algorithms go on over messages with the same steps, so there is no recovery to get wrong.
A board is never opened again: the next roster has new ones.

The algorithms run within the engine, below the replay log. So a twin takes one record for a whole collective, and needs no board.

## What each change gained

Variants took turns within one job, since the host moves virtual cores between jobs, and that alone changed an allreduce from 1.4 to 3.0 µs. Commit e7f8ad99 has the switches, and the next one removes them.
Microseconds, as the median of five, under Open MPI 4 on an AMD EPYC:

| Change | Ranks | Gained | Kept |
|---|---|---|---|
| All ranks collect, with no leader | 10 | Barrier 1.45 to 1.20; allgather of 8 bytes 2.0 to 1.2 | Up to 16 ranks |
| | 20 | Barrier 1.80 to 1.78; allreduce 2.4 to between 1.9 and 2.3 | No: after a move, each pair would need a link |
| Stores that bypass the cache | 10 | Scatter of 2 KiB 5.1 to 2.1; all-to-all of 2 KiB 10.5 to 6.8, but of 400 KB 1,118 to 1,281 | For scatters, and for other posts with parts up to 64 KiB |
| The writer fetches its next lines ahead | 20 | Scatter of 256 bytes 2.9 to 2.0; all-to-all of 128 bytes 5.7 to 4.6 | Yes |
| The operands are fetched ahead | 10 | Reduce-scatter of 64 KiB 183 to 171 | Yes |
| The reader's stores bypass the cache | 10 | All-to-all of 64 KiB 146 to 183 | No |
| `rep movsb`; more or fewer pauses; longer spins; fetching the next cell | 10 | Nothing | No |

## Against the MPI's own launcher

`bench/interfaces`, as ferry's time over the native one. These are single runs on virtual machines whose hosts were busy, so a figure can be off by a factor of two.
The runs of 32 ranks are of commit 2f35326a, before the changes above. Open MPI 4's run of 32 was too disturbed to use.

| | MPICH | Intel MPI | Open MPI 5 |
|---|---|---|---|
| 32 ranks on a node: barrier | 2.1 | 3.5 | 1.8 |
| Allreduce of 8 bytes; of 8 MiB | 2.0; 0.97 | 1.2; 1.7 | 1.3; 0.85 |
| Broadcast, three sizes | 0.12 to 0.48 | 0.34 to 0.47 | 0.27 to 0.99 |
| Allgather, three sizes | 0.11 to 0.20 | 0.03 to 0.39 | 0.08 to 0.89 |
| All-to-all of 8 bytes; of 64 KiB | 0.17; 1.0 | 0.22; 2.1 | 0.45; 3.7 |
| Reduce of 8 bytes, which is the library's | 2.7 | 1.7 | 2.4 |
| 32 ranks on four nodes: barrier; allreduce of 8 bytes; of 8 MiB | 1.6; 1.3; 0.60 | 1.0; 1.8; 0.74 | |
| 20 ranks on a node, with the changes: barrier; allreduce of 8 bytes | 1.7; 0.70 | 2.3; 0.97 | 1.0; 0.54 |

The targets of 1.0 for a barrier and 0.8 for a short allreduce on 32 ranks are not reached. A barrier through a leader needs four transfers of a cache line between cores, about 1 µs here. It took 1.8 µs on 20 idle cores, and 3 to 8 µs on 32.

Long all-to-alls, scatters and reduce-scatters are furthest from native, at up to 3.9. No way of copying changed an all-to-all's 4 GB/s a rank. Open MPI and Intel MPI can read the sender's own buffer, which is one copy
for ferry's two. ferry's ranks cannot name each other to the kernel, since each has its own pid namespace.

## Wrong guesses

- That the receiver's copy bounds a short post. It was the writer, which waits to own lines that others have read.
- That closing a board could decide each seat's last post lazily. A rank that saw no post would have left, and the writer would then have counted its post as in time.
- That ferry could set its attribute whenever it liked. MPICH's call comes back through ferry's own wrapper, and the two attributes of ferry's each wanted to be first.
- That ranks agree on `MPI_IN_PLACE` in a reduce-scatter, and on passing one address for both buffers of an all-to-all. Legal programs hung, since one rank went to the library alone.
- That a datatype's name tells how it is compared. Open MPI takes `MPI_OFFSET` as unsigned, so ferry now asks the library.
- That all libraries report a short receive buffer. Intel MPI does not, so under it ferry does not either.
