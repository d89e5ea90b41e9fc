# ferry makes no TMPDIR

A job without a `TMPDIR` got one for each rank, from the time before `/tmp` travelled. Five bugs had that cause, and none needed a move:
[a cold second run](bugs/chained-runs-in-tmpdir.md), [`EXDEV`](bugs/temporary-file-renamed-into-place.md), [dangling paths](bugs/temporary-path-after-the-job.md),
[a hang in MPI-IO](bugs/mpi-file-in-supplied-tmpdir.md), and neighbours that did not find each other's files.

| Option | |
|---|---|
| One directory for each group | Mends the last two. It is still a mount, and still empty at each start. Only reasoned about |
| Give the rank only the job's environment | Mends all five. But the manual told sites to give their agents a `TMPDIR` on a large disk, and those jobs would now fill `/tmp`. Six older cases rely on that too. Only reasoned about |
| Make none, and let ranks inherit their agent's, as they do from `mpirun`'s daemon | Chosen. Those six cases pass unedited |

So the scratch directory is always in memory, and the code that published, set aside and synced its files is gone. A rank without namespaces still has one on the disk, for MPI's
session files. It has a new name, `ferry-scratch-ID`: agents now delete an orphan, and a `ferry-rank-*` of 0.2.0 may hold the only copy of a result.

## Costs

- A script that says `$TMPDIR` gets an empty word if neither the job nor the agent has one, as under `mpirun`.
- A socket that listens in the temporary directory refuses a move, unless it is Python's. It did so before if the job had set `TMPDIR`.
- With `--independent-ranks`, a rank that moves alone takes a copy of all the user's temporary files, and not only its own.
