# Input that is opened for writing

What this page says about files on a node's own disk has been replaced: see [store-in-a-move.md](store-in-a-move.md).

## The problem

A job script copies the input to each node's disk, and a Fortran model reads it with a plain `OPEN`. That opens for reading and
writing, so ferry noted the file as [written](files.md#closed-files). A written file never takes another node's copy for its own, so every
drain was refused for a "different file". Two ranks on a node that had read one input were refused as two writers.

## Options

Only reasoned about, but for the last.

| Option | |
|---|---|
| Accept any copy with equal contents | Two ranks' logs are equal while both are empty, or have the same heading. They would become one file |
| Wrap `write` and its kin | The C library's streams call them internally, and it would cost on every write |
| Compare the file's time with the rank's start | Takes input that is staged a moment later for written |
| Give each rank a private copy, by a bind mount | The rank's later output under that name would be hidden from the user |
| **Keep the file's stamp in the note** | Kept |

An open with `O_RDWR`, and without `O_TRUNC`, `O_APPEND` or `O_EXCL`, leaves a conditional note with the file's inode number, size and
time. The file counts as written once it differs. The destination renews each note with the stamp of its own copy.

Three things could hide a write from the stamp, or make a note wrong. Each counts as a write at once.

- A file whose time is not older than the open, by the kernel's coarse clock. It may be new, and a write in the same tick changes no time.
- A shared mapping. On tmpfs a page that is read and then written changes no time, so `mmap` is wrapped.
- A file that is empty and still open: that is output which has not begun.

## Closed input

A file that was opened read-only and closed is unknown to ferry, and stays behind. Closed Fortran input could be treated the same. But it
used to travel to a node that lacked it, and a different file there refused the move. Dropping it would have turned both into silent
errors for a model that opens its input again. So it is still listed, up to 256 files and 256 MiB, which bounds what the freeze reads. The
rest stays behind.

## Large input

Files over 64 MiB were compared by size and time, and `cp` gives each node's copy another time. Digests of sampled blocks would be fast,
but can miss a difference. If only the times differ, both hosts now read the whole file, during the freeze: before it the source does not
know that it must. They remember the digests. `cp -p` avoids that cost.

## What ferry cannot know

A rank may write to such a file later. It then writes to the destination's copy, which ranks there also use. The same holds for any file that
a rank opens for the first time after a move.

## Staged files that the rank changes

A long run goes on from restart files, and changes them: GROMACS appends to its log and replaces its checkpoint, and NWChem updates its
database. With those files staged on each node, [both were refused](applications.md) in 12 of 12 attempts to move rank 0: the destination's
untouched copy was a "different file". A staged file that the rank had removed was worse, since it came back without a word.

If the rank had moved a moment before its first change, it would have changed the destination's copy. So a move may replace a copy
that equals what the rank found. The question is how to know what it found, once that is gone.

| Option | |
|---|---|
| Size and time of the original | Fails after plain `cp`, which gives each node another time. Also [destroys another file](bugs/large-original.md) that has the same |
| Size alone, if the copy is older than the job | Would destroy another rank's restart file that has the same name and size |
| The agent digests the working directory before the launch | Delays every start, and misses other directories |
| A hard link to the original | Does not survive a write in place |
| **The process digests the file before it first opens it for writing, renames it or removes it** | Kept |

The destination then treats its copy as one that the rank has left there, so replacing, removing and undoing needed no new code.

Reading the file in the process has a trap: closing that descriptor ends the process's POSIX locks on the file. Looking for an open
descriptor first leaves a race with other threads. A child with the same memory and its own descriptors has none, and it sends no `SIGCHLD`.

That child was a new obstacle, which we had taken for too brief to matter. It aborted one of 129 moves of `ph.x`. It also ran for a rank's
own files in a renamed directory, which have no notes of their own. That widened an older race in the look before the freeze, and a test of
such a rank went from 2 failures in 16 to 14. Now the child has a name by which the host ignores it, noted trees are skipped, and the race is closed: 0 in 16.

A missing file is no proof that the rank removed it: a cleaner may have, or it may have stayed on an earlier node. So the note is marked
by the rank's own `unlink` or `rename`, and only then does a move remove the destination's copy.

Measured twice on a busy machine, from Python. Opening and closing a local file for writing takes 10 to 15 µs in place of 5. The first such open
of a staged file takes 75 to 200 µs for 4 KiB, and 22 ms for 64 MiB.

What remains: a rank at the destination that has not yet opened its node's copy gets the arriving rank's version. That is also so if the
move comes before the change. Two ranks that have each changed their own node's copy cannot share a node.
