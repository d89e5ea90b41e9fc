# Files at the destination

What this page says about files on a node's own disk has been replaced: see [store-in-a-move.md](store-in-a-move.md).

[files.md](files.md) says how ferry tells files apart. This is about what the destination then does with them. Five
runs showed what was wrong:

- A file that was replaced during the copy was swapped under the rank, and so was a renamed working directory.
- A disk with no inode left stopped the job, because directories were made after the commit.
- Another user who made the rank's directory first, during the copy, could read a private file in it.
- A file of 300 MiB in a `TMPDIR` on tmpfs got another rank at the destination killed for memory.
- The old node kept a short copy of a log under the log's name.

The first three have one cause: a path was checked at one time and used at another. Unless a number is given, an option
below was only reasoned about.

## Open once

The destination opens each directory and file once, with `O_PATH`, in the new process's mounts, and checks the
descriptor. The process's own descriptors, its mappings and its working directory are made from that one, through
`/proc/self/fd`. Checking the name again just before the vote would only have made the window smaller.

It follows symbolic links itself, one name at a time. The kernel would resolve an absolute link in the agent's mounts,
and would not show who owns the directories on the way. `openat2` with `RESOLVE_IN_ROOT` cures only the first.

On a FUSE file system that goes by paths, reopening a descriptor still looks up the name. So the finished table of
descriptors is compared with the frozen one: numbers, flags, types, offsets, duplicates, and the inodes that were checked.

## When a file gets its name

| Option | |
|---|---|
| After the commit, as before | A taken name or a full directory stops the job |
| Before the destination says that it is ready | If that node loses power, a copy stays under the real name while the rank runs on at its source. It would also bar the rank from that node |
| An empty file to reserve the name, and an exchange later | The same, and the exchange can still fail |
| **After a grant, before the destination acts on it** | Kept. The protocol already lets a destination concede then, as it does if the new process was killed |

The price is that the instant in which the destination's death stops the job grows by one `rename` for each file.
Directories are made before the vote, private and marked as unfinished, and an abort removes them unless a process has begun to use one.

Two mistakes on the way. The search for such a process compared paths, so the rank's own frozen copy, in other mounts
on the same machine, kept every directory alive; it now compares inodes. And the keeper called `unlink` on each directory's path when it ended,
which would have removed a file that the rank had since put there.

## Room

The source cannot know which files will travel, nor which file systems are tmpfs at the destination. So the booking
has two steps: the rank's memory first, as before, and the files' once the destination has looked at them. Adding all files to
the rank's size at the source would have refused ranks whose scratch disk is a real one.

Disk space is summed for each file system, holes left out, and is promised to one arrival at a time. Ranks that bring
one path need its room once. Files may grow during a pre-copy, so the sums are checked again before the first byte is written. The newcomer is the
first that the kernel kills, but that frees none of its files. While an arrival writes, its files count twice, as used and
as promised. That can only refuse a later move for the moment.

## Dry runs

A dry run released each booking as soon as it was made, so two ranks that fit only one at a time both passed. Now its moves wait for each
other, as real ones do. And the search for other writers of a file ran only in the freeze, once the destination had asked for the file. Now the source also
searches beforehand and marks the file, and the destination refuses if that file would travel. That search first
covered every process, which made the prepare phase 130 ms in place of 10 on a busy machine. It now covers the node's ranks, so a writer outside the job is still found only in the freeze.

A rank that only reads what a neighbour has written is refused too, and that made a common job script undrainable: the refusal
struck the one spare from the drain's list. Allowing it would part the reader from a log that the writer reopens for each line. So the refusal counts as
passing, and the drain tries again once the writer has left.

## The old copy

| Option | |
|---|---|
| Remove it | If the new node dies, the user has neither copy to restart from |
| Rename it at the commit | A job script often has one rank of a node stage input for all. Moving that rank alone would make the others fail |
| **Rename it when the node's last rank has left or ended** | Kept. A drain always meets that, and syncs the directories before it says that the node may lose power |

A file that is open for writing only is renamed at once: it is output, and is about to be short. Fortran opens input
and output alike for both, so its files wait. The new name has the inode number, which keeps the copies of two jobs apart.

## Modes, groups and ACLs

Directories had arrived with mode 700, because their own modes had let a stranger read files in three ways: a file that arrives with another
group, a default ACL at the destination, and a directory above that is more open there. The first two are gone now that
group and ACLs are kept. For the third, the source lists every directory above, and the destination compares who may pass each.

Refusing every copy that cannot have its owner would pin a rank whose input root has staged. So only what the rank has written
is refused, and the rest warned of. We first counted every directory in the rank's notes as written. But `mkdir -p` also notes
directories that it only found, and a test with one of root's was refused at once.

A time of change cannot be set, and refusing for it would refuse every move with a file.

## Smaller decisions

- A symbolic link is a listed file with a target in place of contents. It then gets a hidden name, a stale name and replacement on a return with no code of its own.
  Checking its target before the freeze refused 67 of 68 moves of a rank that keeps pointing `latest` at a new directory: the link was newer than the list of files.
  A link that changes during that look is now checked only in the freeze, and 60 of 60 moves committed.
- The notes of written files lay in `TMPDIR`, where a program that emptied the directory lost them. Detecting that would have pinned such a rank for good.
  They now have a mount beside it. The tmpfs that each rank has anyway was rejected: a million notes would take a gigabyte of memory.
- An unlinked file, such as a Fortran scratch file, used to go to `TMPDIR` whatever its size. It now goes to its own directory if that has room.
- A directory that a cleaner had removed under the rank used to come back on a return. It now goes, as the rank last saw it.
