# What a job of root's writes outside its roots

## The problem

Root may write anywhere, so its roots are named directories and mounts, and `ferry-watch` notes what it changes elsewhere. Six ways round that left a result behind with status 0, or failed a healthy job:

| Hole | Cause |
|---|---|
| A disk that only the spare has | Only the system's disks were watched |
| Another user's file in a root such as `/tmp` | All below a root was taken to travel |
| An unprivileged container | At a rank's end, nothing stood in for the watch |
| A spare on which other ranks of the job began | One watch served all ranks, so none was asked |
| A bare mount point with an old file | An old file was taken to show that the spare is the server |
| `mv run done` gave `EBUSY` | The working directory was itself the root |

## The options

| Option | Why not |
|---|---|
| Make every top directory a root, unless it is the system's | Every drain would carry `/home`, `/srv` and each data set on the system disk, used or not, with other users' keys. The machine that runs the tests has several such trees. Only reasoned about |
| Make the spare's other disks read-only | `/scratch` may be a plain directory at home and a disk on the spare. A job that first writes there after a move would fail. A prototype failed three cases so |
| Carry the top directory, and show the spare's own for all in it but the job's directories | It takes a mount for each entry, and the job cannot replace a file that is a mount. Only reasoned about |
| A watch for each group | With `--independent-ranks` that is one for each rank, and each slows every write on the node. Only reasoned about |
| **Widen only the job's own directories, and watch every local disk** | Chosen |

## How it works

- The root of a working directory or `TMPDIR` is the highest directory above it that root owns, as for any user. It is never `/` or `/home`. In the system's directories it is widened only to a mount.
- The watch marks every writable local disk. It notes other users' files apart, since one record for a busy `/tmp` would make each bystander's file there the job's. After the walk, such a file in a shared directory refuses the move.
- A node has two watches at most: one for the ranks that began there, whose files are in their place, and one for all others.
- Where a disk is not watched, the last rank of a store walks it at its end. Every new file counts then, as at a departure.
- If the source mounts a server where the destination has a plain directory, the destination makes a trial store there. Only if the source sees it is the destination the server.
- A spare's own disk becomes a root at the next move, and goes home to that spare. So a file that the job has written there refuses that move, unless `--local-dir` names it.

## A service beside the job

The wider root took in a service's directory. A reviewer (a model) ran a job in `/data/run` beside `/data/service`: after a drain and a reboot it ended with 125, where release 0.3.0 gave 0 (`returns/service-beside-roots-job`), and the service's socket was missing.

| Option | Why not |
|---|---|
| Leave out every neighbour that the job has not changed | A rank would read the spare's `/data/input` in place of its own, in silence |
| Leave out each that another program has changed | The script's log directory would vanish on a spare that lacks it |
| **Leave out one with a socket or with another program's change, if the spare has it too** | Chosen. `returns/service-socket-beside-roots-job` has all three kinds |

The first two were only reasoned about. A script that refills an old neighbour during the job looks like a service. A second reader (a model) ran that, and the moved rank read the spare's old input with status 0 (`returns/script-refills-neighbour-of-roots-job`).
The library now notes up to 64 neighbours in which a process of root's opens a file, and such a one travels unless it has a socket. So does one that a variable or an argument names.
The cost is that a rank which has read a service's state sees a copy of it after the move.

A rank that first read a refilled neighbour after the move still read the spare's. At the move that job leaves the same traces as the one beside a service, so no choice of what travels serves both.
But the service came to harm only at the return. So such a neighbour now travels, and a line in the ledger tells the return to leave it alone unless the group has changed or linked something in it (`returns/refilled-neighbour-first-read-after-move`). The format of stores is unchanged.
A directory with a socket still stays. So does one of over 64 MiB with a changed file that is open for writing, since to carry a database would bar drains that work today (`returns/database-beside-roots-job`).
The cost is the room and time for a service's directory that has neither sign. Large input beside a log that the script keeps open in the same directory is still taken for a service's.

A second reader (a model) ran a spool of 100 MiB and 2,000 files that changed all the time. It travelled, and the return left it alone (`returns/busy-spool-beside-roots-job`). On a spare with room for 50 MiB the drain was refused (`returns/large-spool-beside-roots-job`). Release 0.3.0 moved that job.
To take any change during the move for a sign of a service would give the spare's old input to a job whose script appends to a log beside it, with no error.

## Right or loud

A directory that stayed was still a wrong answer: a moved rank read the spare's file with status 0, and one stray socket in its input was enough (`returns/input-with-socket-beside-roots-job`).

| Change | Gain by itself |
|---|---|
| A small directory with a socket travels, and the ranks see the destination's sockets in it | That job is right. To name its read instead would have failed every client that reads a service's settings before it connects |
| The library notes the first thing that root's moved process opens on each mount. A directory that has stayed is a mount, so its use is named, with status 125 | `returns/moved-root-reads-spares-service`. The notes of neighbours would not do, since they miss a rank that has changed into the directory |
| A directory stays if it needs over half of the spare's free room | The large spool no longer bars the drain. That became safe only once a use was named |

The first change had a cost, which a second reader (a model) found: the ranks kept the old socket of a service that had started again, and could no longer connect. A socket is now mounted anew, like a replaced file (`returns/service-restarts-beside-roots-job`).

A rank that is back on its first node sees the right directory, so its notes from then on do not count. If it moves away once more, they do, and the job gets a needless 125.
A static program and a mere `stat` leave no note. A mark of fanotify on that mount in each rank would see the first, and was not tried.

## A quiet service

Commit 4122357e let the return leave out every untouched neighbour that the spare has too, and 7a6c154e removes that. In `returns/trial-quiet-neighbour` the first node went for good.
Without the trial the spare got the job's input and the service's file. With it the spare got neither, so the only copy of the input was lost, with status 0. The two directories leave the same traces.

## Wrong guesses

- A watch on the spare's disks looked enough for the first hole. But a second drain took that disk for a root, and its result went "home" to the spare with status 0 (`returns/roots-result-on-disk-of-passed-spare`).
- The search at a rank's end gave up after 20 s, in silence. A walk of a cold container image can take longer. It now ends only if a call hangs, and says so.

## Cost

Writes on all local disks now make events. A rank that wrote 100,000 blocks of 4 KiB to `/dev/shm` used 0.20 to 0.23 s of system time before, and 0.22 to 0.29 s after (six runs each, on a busy machine). Jobs of ordinary users cost nothing.

A job that works in `/data/jobs/run` now carries `/data`, if root owns it. `--same-everywhere` leaves out what it only reads there, and `--local-dir` for the working directory itself keeps the old root.

## What is left

- A result outside the roots is named, with status 125, but not brought home. No store has its earlier state.
- Root cannot rename or remove its working directory after a move if that is still the root: a top directory, or one in another user's directory or in the system's.
- A service's directory that shows no use during the job still travels with the wider root. Nothing tells it from staged input.
- Where the kernel does not tell who has made a change, as in a container, a bystander's change in `/tmp` refuses root's move as the job's would. Both leave the same traces.
