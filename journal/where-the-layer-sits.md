# Where the layer sits

ferry must see every byte between ranks, and must not be an MPI. The plan was a libfabric provider
under every MPI. That holds for MPICH and Intel MPI. For Open MPI 4 it lost to two components of our
own, and for Open MPI 5 to one ([other-mpis.md](other-mpis.md)).

## The problem with Open MPI 4 on libfabric

Open MPI 4.1.4 reaches a tagged provider through `pml cm` and `mtl ofi`. The earlier prototypes had
found seven defects on that path. We wrote a program for each (`tests/programs/defects`), and ran them
under `mpirun` on its usual transports, on libfabric's own tcp provider, and on ferry's.

| Program | Usual | cm, on either provider | Cause, from the source |
|---|---|---|---|
| `ssend_to_mrecv` | ok | hangs | The matched receive's callback sends no acknowledgement |
| `mrecv_strided` | ok | wrong data | The same callback never unpacks |
| `put_large_struct` | ok | wrong data | Long one-sided data goes by persistent sends; see the next row |
| `persistent_subarray` (new) | ok | wrong data | A persistent send of a contiguous datatype ignores its lower bound |
| `put_from_bottom` | ok | hangs or crashes | The same, where the lower bound is the whole address |
| `truncation` (new) | ok | hangs | A truncated synchronous send is never acknowledged |
| `cancel` | ok | crashes | Not traced |
| `persistent_bsend` | ok | truncation error | Not traced |
| `threaded_window` | ok | refused | `osc pt2pt` refuses `MPI_THREAD_MULTIPLE`, mpi4py's default |

The one-sided rows decided it. Our first `put_large_struct` passed
everywhere, because we had guessed that the size of the type's description was at fault. The cause
was the lower bound, and once we knew it, a plain `MPI_Send_init` of one row of an array, which is how
many halo exchanges are written, was silently wrong too. Nobody had listed that. A list of wrappers
repairs the defects that one knows of.

## The options

| Way | Built | Corners passed | Verdict |
|---|---|---|---|
| cm + mtl ofi on the provider | Yes: 01fcaca | 6 of 15 | No |
| The same with wrappers around `MPI_` calls | No | | They cannot reach the calls that Open MPI makes to itself |
| ob1 + btl ofi on the provider | Yes: settings only | Not run | Fragments of 4 KB, and ob1's matching |
| ob1 + a BTL of our own | No | | Would lift the 4 KB, but keeps ob1's matching, and its queues have no bound |
| A pml and an osc of our own, on the endpoint | Yes | 15 of 15 | **Kept** |

The provider still serves cm, so the comparison can be repeated:
`ferry run ... env OMPI_MCA_pml=cm OMPI_MCA_mtl=ofi OMPI_MCA_osc=sm,pt2pt PROGRAM`.

Two ranks, medians of 7 interleaved runs, in microseconds. A halo step is 6 messages each way. The
machine was shared and busy (load over 20 on 32 cores), so differences under a factor of 1.5 are noise.

| | 8 bytes, one way | Halo 1 KB | 16 KB | 130 KB | 100,000 unexpected, taken in reverse |
|---|---|---|---|---|---|
| One node: own components | 0.80 | 8.8 | 32 | 212 | 0.10 s |
| cm + mtl ofi | 0.85 | 8.8 | 30 | 205 | 0.09 s |
| ob1 + btl ofi | 1.18 | 10.1 | 67 | 444 | |
| `--native` | 0.55 | 6.6 | 38 | 127 | Stopped after 100 s; 1.2 s for 20,000 |
| TCP: own components | 9.8 | 60 | 113 | 489 | 0.11 s |
| cm + mtl ofi | 11.2 | 71 | 123 | 487 | 0.22 s |
| ob1 + btl ofi | 11.5 | 63 | 359 | 2,010 | |
| `--native` | 10.6 | 78 | 115 | 653 | |

We had expected our own components to be clearly faster than cm. They are not: the time is in the
endpoint. They won on being right, and on start-up. ob1 lost twice: to its fragments, and to a
matching that is quadratic, which a BTL of our own would not have changed.

A pml turned out to be small, because the endpoint already matches, orders and holds back. What is
left is datatypes, requests, the receipt of a synchronous send, and the attached buffer. One-sided
calls became orders that the target carries out one at a time, which makes them atomic and safe for
threads without further thought. The origin flattens the target's datatype into runs, so no
description of a type travels, and every access is checked against the window's size.

The price is Open MPI's internal headers. The components are a separate library, loaded only once the
rank's MPI has said that it is Open MPI 4, and they compare the sizes of eight structs with the running
library's before they are used. They join by replacing the framework's list of built-in components,
which needs no knowledge of where that Open MPI is installed.

As a check from outside we ran 491 programs of MPICH 3.3.2's test suite, and under `mpirun` those that
failed. 437 passed and 47 failed both ways, some of them only by the time limit. Of the 7 that passed
only natively, 3 ran into that limit on the busy machine and pass with fewer iterations. The other 4
were erroneous programs that expect `MPI_ERR_RMA_SYNC`, so windows now track their epochs. One of
those still goes unreported: a lock taken in the middle of a fence epoch.

A review of the components then found three defects that neither those programs nor ours had met.
A freed communicator's unreceived messages matched in the next communicator with that number. An
`MPI_Bsend` kept its room until an acknowledgement that a ring of ranks can outrun. Calls on a rank's
own window queued with no credit to hold them back. `stale_messages`, `tight_bsend` and `own_window`
passed under `mpirun` and failed on ferry.

Two suspicions came to nothing. 1,980 accumulates, over 58 datatypes with every operation that each
allows, gave what `MPI_Reduce_local` gives. Shared locks pass a waiting writer, but among 11 ranks that
polled under shared locks it got through in 0.12 s, and under `mpirun` not in 10 s (one run each, on a
busy machine).

## Start-up

PMI runs between the ranks, on the channels, over a tree with eight children a rank. No agent takes
part, so nothing had to be done to make it survive a move. A barrier sends every new key to everyone,
and later reads are local. Ranks publish nearly the same text, so the table stores each entry as its
difference from the one before: under 12 bytes a rank at 16,384 ranks, where the plain text has 60.

| Processor time of a rank up to the end of `MPI_Init` | ms |
|---|---|
| Own components, with hwloc reading the real machine (1,168 files under /sys) | 64 |
| Own components, with hwloc shown one plain core: **kept** | 23 to 26 |
| cm + mtl ofi, with the plain core (Debian's libfabric loads) | 174 |

`ferry status` calls a rank running from the start of its `MPI_Init`, and we feared that a drain at
that moment would meet a passing socket and be refused. 48 drains aimed at it, on all four MPIs, were not.

One trap: Open MPI's last barrier is the launcher's, and a rank that waits in it must still serve
the others (`loose_ends`). So the barrier calls `opal_progress` while it waits.

## The other MPIs

**MPICH** speaks PMI-1 as text on a descriptor. A socket to the agent would be foreign to a move, so a
thread of the rank answers, and both ends move. MPICH reads every rank's address at start, but each
read stays inside the process. Three surprises, all found by the corner programs:

- It refuses a provider that offers more thread safety than it asked for.
- `MPI_Intercomm_create` needs `fi_av_lookup`, and frees a buffer twice if that fails.
- With remote memory switched off, as its source had suggested, `put_large_struct` crashed in
  most runs. We suspected our multi-receive buffers. It also crashed in 5 of 8 runs on libfabric's
  tcp provider with `MPIR_CVAR_CH4_OFI_AM_LONG_FORCE_PIPELINE=1`. So the provider has remote reads,
  and refuses to register windows, which keeps MPICH's other one-sided traffic on messages.

**Intel MPI** ran point-to-point at the first try. For one-sided calls it sends in several pieces and
reads remote memory, whatever the provider says it has. Its `MPI_Wtime` reads the cycle counter, which
no test on one machine would have shown; libferry.so now has its own.

**Open MPI 5** speaks only PMIx. The options, the first two only reasoned about:

| Option | Why not |
|---|---|
| A PMIx server in the agent | The client holds a socket and shared memory of the first node |
| A whole libpmix of our own | Open MPI imports some 60 of its functions |
| Start the real library without a server, and answer 8 calls ourselves | **Kept** |

It has no internal headers in its wheel, and its tagged path still lacks the unpack, so at first it ran
on ob1 and btl ofi. We expected its one-sided calls to fall back on messages; that code aborts on this
BTL. So the provider got writes and three atomics, which went again with [our own BTL](other-mpis.md).

[other-mpis.md](other-mpis.md) has the standing cost of these three.
