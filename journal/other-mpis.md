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
[mpi.md](../docs/mpi.md) lists for MPICH and Intel MPI.

## A BTL for Open MPI 5

| Way | Verdict |
|---|---|
| btl ofi, with more atomics | Its fragments of 4 KB are a constant, so each larger message takes four trips |
| cm and mtl ofi, with wrappers | The fastest, but 5.0.10's source still has the defects that lost it Open MPI 4 |
| Our pml and osc | They need requests, communicators and datatypes from headers that no package here has |
| A BTL, with its few structs spelt out | **Kept.** ob1 matches, as it does natively, and the sizes are checked at the start |

It also frees Open MPI 5 from needing libfabric.

## The ocean model

MPICH's and Open MPI 5's wheels have no Fortran library at all. Intel's has `mpi` for gfortran, but
`mpi_f08` only for its own compiler. Debian's bindings, of MPICH 4.0 and Open MPI 4.1, call only C
functions, and run on the wheels' libraries unchanged. The digest and the history file equal the native
ones. The printed energy differed in its last digit under MPICH and Intel MPI, which add within a node
first, so the test tells both runs not to.
