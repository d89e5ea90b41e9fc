# Four applications under continuous drains

Each new refusal can stop an ordinary program from moving. `make applications` guards against that with Debian's GROMACS 2022,
OpenFOAM 1912, Quantum ESPRESSO 6.7 and NWChem 7.0. It found that [staged restart files](staged-input.md#staged-files-that-the-rank-changes) barred every move.

## How they run

Four ranks run on four nodes, each a namespace with a tmpfs for its disk. The job starts on two nodes and on one in turn. The test
drains a node or moves one rank, at random and without a pause, until the job ends. Half of the drained nodes come back with an empty disk and fresh input.
No order has `--accept` or `--timeout`. An attempt that is aborted and then repeated counts as a refusal, and so does any obstacle in `ferry status` or from the launcher.

GROMACS with `-reprod`, OpenFOAM and Quantum ESPRESSO must write the bytes that they write under `mpirun`. NWChem hands out work to whichever
rank asks first. Three native runs differed by up to 5e-9 hartree, so its energies must agree within 5e-8. Our first guess of 1e-9 was below that spread.

## What they found

The first inputs were fresh starts, and whole nodes went to one spare. No drain was refused. Each defect needed something more.

| Added | Seen | Cause | Fix |
|---|---|---|---|
| Gathering the output from all nodes | Two versions of a checkpoint; time steps that OpenFOAM had purged | Old copies kept their names | [They are renamed](files-at-the-destination.md) |
| Restarts | Every move of rank 0 refused | It had changed a staged file | [Originals](staged-input.md#staged-files-that-the-rank-changes) |
| `ph.x`, started on one node | Three ranks abort as they begin to write | It calls `mkdir` only if `stat` finds no directory, so one rank had noted the directory | Below |

## A directory that a rank has only found

| Option | |
|---|---|
| Take along all directories that other ranks on the node have made | Each OpenFOAM rank would spread its neighbours' time steps, as empty directories. It also fails if the maker has left first |
| Take along every directory that the rank has looked at | Python looks at hundreds, and an empty copy of an input directory would silence the warning that it is missing |
| **Note a directory that `stat` or `access` finds, if it is the user's and younger than the rank** | Kept. It then counts as if `mkdir` had found it |

Only the last was built. `lstat` and `opendir` are left out, since programs that walk trees use them. With the fix `ph.x` ran 14 times, with 863 moves and no failure.

## Figures

One `make applications` with `--moves 10`, on six cores of a machine with a load of over 200. No result differed, and no job failed.

| | Cases | Drains | Moves | Refusals |
|---|---|---|---|---|
| GROMACS | 6 | 390 | 1,038 | 0 |
| OpenFOAM | 4 | 767 | 2,082 | 1 |
| Quantum ESPRESSO | 5 | 421 | 1,145 | 0 |
| NWChem | 5 | 231 | 639 | 0 |

The refusal fails its case before that run's results are compared. NWChem's sixth case, the staged restart, was interrupted for lack of time.
An earlier run of it had 35 drains, 98 moves and no refusal.

Two later runs with the defaults, on six shared cores, came after the changes in [local-sharing.md](local-sharing.md).

| Commit | Cases passed | Drains | Moves | Refusals | Warnings |
|---|---|---|---|---|---|
| 734a501 | 22 of 23 | 1,319 | 3,635 | 0 | 3 |
| 2358705 | 23 of 23 | 1,612 | 4,366 | 0 | 5 |

The one failure was the test's: an order met the job's end, and the test did not know that wording of it. All warnings came from staged restarts. The two that were
printed named restart files that the rank does not use and that the destination lacked.

## Six applications, two users

After the comparison of [local directories](local-directories.md) came LAMMPS, `ph.x -nk 2`, and a Python model with mpi4py and NumPy. Each case runs as
root and as nobody. With a shared working directory, whole nodes also drain onto nodes that have ranks.

One run with `--moves 10` had 54 cases, at a load of 100 to 250 on 32 cores: 126 jobs, 1,420 drains to a spare, 317 onto ranks, and 4,943 moves. No result that was
compared differed. One case failed, for [an attempt that was refused and then repeated](bugs/renamed-file-taken-for-input.md). On local disks, 559 moves of a single rank were
[refused, as they must be](new-refusals.md).

With that fix, 13 cases on local disks ran once more by hand, with ext4 in place of tmpfs, and a home directory, `TMPDIR` and `/dev/shm` for each node. All passed: 295 drains and 818 moves.

## What did not hold in the first runs

- An OpenFOAM rank was listing a time step's directory, as it does to purge it, when ferry looked. A position in a directory means nothing in its copy, so that attempt
  failed. The obstacle is transient, but the test allows none, so the staged OpenFOAM cases can fail. To step the rank past the listing would close this.
- `ph.x` with pools reads a file that rank 0 has written. With per-node disks it aborts on two nodes even if nothing moves, and runs on one.
  From that one node, two drains to a spare did no harm. Two moves of a single rank each ended the job, with no refusal and no warning. The rank
  had not yet touched the file, so ferry had nothing to go by. A drain parts ranks for a moment too. The target runs `ph.x` without pools.
- A rank that writes into another rank's directory without ever having looked at it leaves that directory behind.
- With the working directory on each node's disk, up to four moves in five warn that the destination lacks a neighbour's output. They do so even if the neighbour
  takes it there in the same drain. The warning is the only hint of the first case, where the file is in the working directory itself, so it stays.

## hpcc's RandomAccess

hpcc failed its own check in about one drained run of 70, with 1,430 wrong words where it allows 1,310. Under `mpirun` it had up to 30. That looked like lost messages.
It is a race in hpcc: it keeps several receives posted, and `MPI_Waitany` may return the last "finished" message before earlier ones, which it then discards.
The backlog after a freeze makes that likelier. The test now preloads a library that takes the receives in the order of their posting, and allows no wrong word at all. 100 runs passed.
