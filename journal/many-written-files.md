# A rank that writes files without end

What this page says about files on a node's own disk has been replaced: see [store-in-a-move.md](store-in-a-move.md).

stress-ng's `dirmany` makes empty files in one directory for as long as it runs, and each leaves a [note](files.md). A drain must refuse it, but the inspection
first read every note, twice, and that took longer with each attempt. The search for other writers of a file read every note of every process on
the machine too, so one such rank slowed the moves of all others, in their freeze.

| Option | Result |
|---|---|
| Refuse at the source above some number of notes | Forbids moves between nodes that see the same disk, which work. Its retries also cost 1.5 s. Not built |
| Stop reading another process's notes at a bound | Would miss a second writer of a file. Not built |
| **Inspect a sample, and look other processes' notes up by name** | Chosen (`files/closed.h`) |

The inspection ends after 8,192 paths, twice what can travel. That shows a crowded directory, and a destination that does not see it refuses at once. If it does see
it, the freeze reads all notes and the destination checks again. A note is named after a hash of its path, so a question about one path costs a call for each directory above it.

A drain still took 5 s at some 400,000 files. The listing of all names, in search of originals, got the blame, but a bound on it changed nothing.
The notes were also measured one by one, to book room for `TMPDIR`. Now both take a sample. The comparison with the other ranks of the node takes a sample of their notes too, and looks the rank's own paths up in the rest.

A refused drain of `dirmany` now takes 0.7 to 0.9 s on a busy machine, with `TMPDIR` on tmpfs.

## Removing them

`dirmany` then still failed, after its drains. It gets 20 s to remove its files and end, and the preloaded library made each `unlink` cost over 20 system calls.
With `TMPDIR` on tmpfs, it took 18 s to remove what it had made during 5 drains and 4 s; after 20 drains, 50 s were not enough. The first guess blamed the disk alone, which
does add to it: a note with a path of 60 bytes or more takes a block, and a busy ext4 with `discard` removed about 1,000 of those in a second.

| Option | Result |
|---|---|
| Mark any directory as crowded, and refuse while the mark is there | A rank that has cleaned up could never move again. Not built |
| Mark it, and take its newer entries for the rank's | A working directory may get files that have nothing to do with the job, and their old copies would be renamed. Not built |
| **Give a large directory that the job has made the note of a tree** | Chosen. A renamed directory already gets that note, so the source needed no change |

It happens once a process has more than 4,096 notes, when it could not travel anyway. The note can only claim too much, which makes ranks move together.
A directory that is older than the rank still gets a note for each file.

That alone was not enough. CPU microseconds for each file, on tmpfs, on a busy machine, one run each:

| | Files | Create | Remove | `dirmany` |
|---|---|---|---|---|
| Without ferry | 500,000 | 6.8 | 6.2 | |
| One note for the tree | 100,000 | 34 | 58 | Failed |
| And a removal finds its path once | 500,000 | 30 | 26 | Passed once, failed once |
| **And a new file in the last crowded directory is removed with no look at the notes** | 500,000 | 32 | 10 | Failed; see below |

The last costs two calls: one for the file's time, and one for the identity of its directory (`guest/crowded_directory.h`).

**`dirmany` can still miss its 20 s on an overloaded machine.** Each note that exists costs a freed block, which took 1.4 to 3.5 ms on this disk.
All these runs had a load average of 75 to 130 on 22 cores:

| Notes before the tree's | Under the test's limit | Seconds to end, with the limit lifted |
|---|---|---|
| 8,192, and a removal frees two blocks | Failed, as did `link` | |
| 8,192, and the note is renamed into the table of removed files | Failed; `link` passed | 21.3, and 5.6 with `TMPDIR` on tmpfs |
| 4,097 | Failed, beside other tests that write thousands of notes; `link` passed | 19.7 and 10.0 |

Notes on a tmpfs of the rank's own would end this cost for every program. They would take about 1 KB of memory each, with no bound in an older directory. Not built.
