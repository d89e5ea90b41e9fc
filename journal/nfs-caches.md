# A destination's NFS cache

## The problem

On the kernel's NFS a rank renamed a new restart file into place, moved, and read the old one, with no error. The
destination had looked the name up earlier. A client trusts a name, or its absence, until it sees the directory's attributes
change, and it asks for those only every 30 to 60 s. Close-to-open consistency checks the file that the name led to, and
not the name.

The class is wider than a rank's own renames. The rule that a move must keep is that **a rank never sees an older state
than it has seen**: of names that were there, names that were missing, sizes, modes and contents, whoever changed them.

## Options

| Option | |
|---|---|
| Require `lookupcache=none` and `noac` | Sites do not mount so, and it slows every job |
| Drop the destination's caches | Needs root |
| Wait for the caches to expire | A freeze of 60 s |
| Note the directories in which the rank changes names, and open them at the destination | Cures the restart file. It misses what the rank had only seen, and attributes; the list has no bound |
| **Revalidate each path at its first use after a move** | Kept |

`statx` with `AT_STATX_FORCE_SYNC` fetches a file's attributes from the server, and needs no rights. On a directory that
has changed it makes the client doubt every name in it. On a file it drops outdated pages. The library does that for each
component of a path, from the top and through symbolic links, before the call that takes the path. It remembers which files
it has done. It stops when the longest cache time of the destination's mounts has passed, and never starts on a host without
NFS or FUSE. The destination's agent does the same for the files that it judges and opens.

A rank can be frozen after the library's check and before the kernel's lookup. So each call lists its path while it lasts,
and the destination revalidates those.

The first draft also flushed what other ranks on the source had written. It was dropped: a client flushes a file
when anyone asks for its times, as the source does for each open file, and as the C, Fortran and Python runtimes do when they open one.

While paths are revalidated, a `stat` or `open` of a path of three names takes about 2 µs longer, besides the requests.

FUSE gets the same treatment, but its kernel keeps a name until the name's own timeout ends. On bindfs a removed file was still found just
after a move, in 20 runs of 20. At first the manual only stated that limit, which left a silent wrong answer.

| For FUSE | |
|---|---|
| Wait for the timeout | Adds a second to every freeze, and a mount does not show its timeout |
| Refuse | Refuses every rank that has used a FUSE mount |
| **Try to create the name** | Kept. The kernel asks the server anew about a name that is to be created |

The call is `link("/", name)`. Unlike `mkdir` it can never succeed, and the kernel finds that out only after the lookup. It is made once
for each name and directory. Telling FUSE from NFS would take a descriptor and a request, so it is made on all but block devices.
With timeouts of 600 s, a moved rank got 4 of 5 names wrong before, and none after.

## A wrong guess

The lab's test crashed in about one job of eight, and we suspected the rewriting of [the loader's ids](file-ids.md). The kernel's dump
of the registers showed a thread whose whole stack was zeros, and `smaps` at the source gave that stack no pages. It was a huge page that NUMA
balancing had hidden ([early-bugs.md](early-bugs.md)). Forty moves of one job never showed it: it depends on the address layout.
