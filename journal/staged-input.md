# Input that is opened for writing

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
