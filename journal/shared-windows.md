# Shared windows

## The problem

MPI is told that every rank is alone, so that no sum depends on placement. `MPI_Comm_split_type` passed that on to the program, and a
program that keeps one table for each node kept one for each rank. A table of 100 MB on 32 ranks took 3,201 MB. At 128 ranks a node, such programs do not fit.

## What the program is told

| Option | Outcome |
|---|---|
| Tell the library the first placement | Not built. It would pick its reductions by node, and make segments of its own in `/dev/shm` |
| Wrap the call, and answer with `MPI_Comm_split` by group | Chosen. The library sees an ordinary communicator |

A rank that passes `MPI_UNDEFINED` does not know the type that the others ask for, and so whether to call the library's split or the plain one.
One `MPI_Allgather` of a byte settles that. None of the four libraries calls the wrapped names from inside; only their Fortran and Java bindings
have relocations for them. `launch/placement` prints the same bits for its sum with groups of 3, with `--independent-ranks` and on 6 nodes, under all four.

## Who owns the memory

| Option | Outcome |
|---|---|
| One rank makes a memfd and lends it, as for `MPI_Win_allocate` | Not built. A loan ends before a flush, but the program has plain pointers into a shared window |
| A file on a tmpfs, which travels with the local files | Not built. Stand-in nodes would share it without moving it, and it would go home at the job's end |
| The agent makes a memfd, and the ranks only map it | Chosen |

With the agent as the owner, no scan has to find who shares what, and `st_blocks` gives the size once. The hard case was a move during the allocation. If
each member got the memory when it asked, one could have it while another, which had not asked yet, moved away. So the agent answers all members in one step, and only while
none is flushing. The answer and the flush travel on one socket, and the service thread maps before it reads on. A frozen rank therefore never has the descriptor, and never lacks a mapping that its agent counts.

## A group that is already parted

Between stand-in nodes one rank may move alone, and the program may ask for a window afterwards.

| Option | Outcome |
|---|---|
| Forbid parting once the program has asked for its node | Not built. Many programs ask only to count their neighbours, and a rank can be parted before they ask |
| Stop the job | Only as the last resort, since `mpirun` would have kept it |
| Let the call wait, and move the group together again | Chosen. It is an ordinary order, like those that spread a crowded node |

All parts go to the group's lowest rank, and not to the window's. With two windows on different ranks, two nodes could otherwise swap their parts for ever.

## The move

The first design sent the window in passes of its own, before the ranks' images, as local files are sent. That pass comes before the method is chosen, and has
no pacing and no deadline. It was replaced before it ran: the first holder now sends the pages within its own pre-copy and its own image. The others need only the empty memfd
to be rebuilt, so nobody waits, and each checks just before the commit that the last pass has come.

Dirty tracking belongs to one process's page tables, so it would need a tracker in each holder, and in their children. The pre-copy goes by samples and digests alone. The freeze reads
every page of private memory in any case.

The agent reads and writes with `pread` and `pwrite`. A mapping would add the window to the agent's resident size, which Slurm may count against the job. The cost is that the pages' NUMA nodes are not known.

## Figures

On 8 cores of a machine whose load was about 55, between stand-in nodes, with `tests/programs/windows/shared_table`. Trust the sizes more than the times.

| A table of 100 MB on 32 ranks | Added to the ranks' proportional size |
|---|---|
| `--independent-ranks`, the earlier behaviour | 3,201 MB |
| Shared | 104 MB |

Its drain sent 143 MB, the 32 ranks' own memory included.

| 4 ranks, a table of 2,000 MB with few writes, `--bandwidth 1250MB/s` (raw copy: 1.6 s) | Freeze in three drains, s | Sent, MB |
|---|---|---|
| Stop and copy | 1.70, 2.02, 2.13 | 2,007 |
| Pre-copy | 0.17, 0.24, 0.31 | 2,008 |
| `auto`, which chose the pre-copy | 0.16, 0.27, 0.31 | 2,008 |

Two jobs that made and freed a window in every round, without a pause, were drained 213 times in 40 s, with no failure and no aborted attempt. In the one that had no lasting window,
33 moves of single ranks succeeded, and so needed a reunion; 35 were refused, and 8 attempts were aborted because a window had been made meanwhile.

## Wrong guesses

- The sum of the ranks' `RssShmem` was not the only place where a window counted many times. After `MPI_Win_free`, each rank's `VmHWM` still has the whole table, which
  would be booked as that rank's peak. The mark is now lowered by what the rank has had mapped.
- Intel MPI failed in `MPI_Win_create` with "Invalid MPI_Info". I blamed `alloc_shared_noncontig`, and removed that key to no effect. The cause was the test's
  `mpi_minimum_memory_alignment` of 1 MiB: under its own launcher too, Intel MPI fails above 4096.

The differential fuzzer has no shared windows, since its jobs have one rank.
