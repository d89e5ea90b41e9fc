# Before MPI_Init, after MPI_Abort, and what wrappers see

## MPI_Abort returned

MPICH writes `cmd=abort` on its PMI socket, awaits no answer, and returns to the program. ferry read that line in another thread. In the
meantime the rank ran on, met a second error, and the job exited with 6 in place of 1. Intel MPI and both Open MPIs did not return.

- Wrapping `MPI_Abort` would miss fatal errors, which take the same way out without it.
- The reading thread cannot win the race, and a write on a Unix socket never waits for its reader.
- Wrapping `write` catches both, in the calling thread, for one comparison in each call. Chosen. The next `write` is looked up when the
  library loads, since signal handlers call it and `dlsym` is not safe there.

## The tool interface

`MPI_T_init_thread` makes Open MPI list its components, before ferry had added its own, and both series then failed in `MPI_Init`. Preparing
the library is now apart from joining the job, and whichever call comes first does it. Joining at once would be simpler, but a wrapper may run a tool that only lists variables,
and that would take the rank's place. I expected the `MPI_Info` calls that MPI 4 allows early to be siblings. They were harmless on all libraries, as were the
version and state queries, and MPI_T itself on MPICH and Intel MPI.

## Two handles of one file

Open MPI's `sharedfp/sm` shares memory between ranks, so ferry switches it off. `lockedfile` then names its file after the data file and a pid.
Two handles got one pointer, which gives wrong offsets, and the second close deleted the file, which blocked every move.
`individual` cannot read, and a component of ferry's own would need the internal headers of series 5. So ferry wraps the component's open and adds a serial number
to the name. An Open MPI linked with `-Bsymbolic-functions` would [bypass the wrapper](bugs/open-mpi-linked-symbolic.md), so ferry puts that into its table of functions.

MPICH and Intel MPI also give one pointer to two handles that are opened at once, under their own `mpiexec` too. That is left alone.

## Variables for wrappers

Wrappers pick a core, a GPU or a log by `OMPI_COMM_WORLD_LOCAL_RANK` and its kin, so these must tell the true placement. MPI must not learn it. A trace of `getenv`
showed that Intel MPI reads `MPI_LOCALRANKID` and `MPI_LOCALNRANKS`, and that the other three read none of them. They are all unset while MPI starts.
That is a precaution: without it, a sum and `MPI_COMM_TYPE_SHARED` were still the same on 2 nodes and on 6. Slurm's variables are set only in an allocation,
since scripts conclude from them that they have one.

## Counts

An accumulate of over 2^31 elements became a negative `int`, and `MPI_Reduce_local`'s error was dropped. It now goes in chunks of 2^20 elements.
`-Wconversion` over `src/rank` found two implicit narrowings and a search found 17 casts; no other is of a length that can exceed its type.
The results of Open MPI's convertors were dropped or half checked in five places, and are now checked.
