# Nine wrong results of rare programs

[The 32 wrong results](wrong-results.md) left nine remainders, none with a test. Five have ended, three have ended in part, and one is open.
The cases are those of `tests/reproducers/run @rare-programs`. Times are from Linux 7.3 on a busy machine, one run each.

## What a job of root's changes outside its roots

The job wrote in `/opt`, the drain exited 0, and the file stayed behind. The difficulty is that daemons write in the same directories.

| Option | |
|---|---|
| Refuse if any time of change is later than the launch | `/var/log` always changes, and so does `/usr` on a node that is being patched. The walk took 2.2 s for 209,000 names. Kept only for where the kernel tells no more |
| Take the changed directories along | One `mkdir` in `/var/lib` or `/etc` would carry the node's databases and keys |
| Mount them read-only | Breaks jobs that never move |
| One fanotify group for each agent | An event names a pid, and a `mkdir` has ended before anyone can ask whose it was |
| One fanotify group for each keeper | The keeper reads pids in its own namespace, so every outsider is 0. Built first, and replaced for the cost below. A user has only 128 groups |
| One group for each agent, where an ended process counts as the job's | Safe, but each `logrotate` or package upgrade would refuse the drain |
| **One group, read by the init of a pid namespace around all of a job's keepers on a host** | An event holds the kernel's `struct pid`, which keeps its number in each namespace after the process has ended. So outsiders are still 0 |

Only a mark on a whole file system reports names, so each rank's group hears of everybody's. On a tmpfs, with nobody reading the events:

| Groups | Create and remove | Write |
|---|---|---|
| 0 | 8.9 µs | 0.52 µs |
| 4 | 16 µs | 0.62 µs |
| 32 | 86 µs | 0.66 µs |
| 120 | 301 µs | 0.55 µs |
| 32, with `FAN_MODIFY` | 88 µs | 20 µs |

A group for each keeper could not afford `FAN_MODIFY`, and so missed `truncate` and a new time of modification. The one group has it. Only jobs of root's with several hosts pay, and only on the file systems that hold the system's directories.
In the freeze the agent asks the watch once. Where it must walk, it does so before the freeze and leaves an inotify watch on each directory. The freeze looks only at those with events.

`__pycache__` and `/var/cache` are exempt, or root's Python would not drain without an option. At first a restore target got no watch, so nothing was seen after a first move. The case for FUSE showed that.

The end of an init kills its namespace, so each keeper holds a pipe to the watch until it has cleaned up. A keeper's pids are no longer its host's, so it reads its init's from a pidfd.

A mount that the watch has not marked is walked, as is one that has replaced a marked one. At first `/run/user/*` was exempt, or the login that orders a drain would have refused it. That missed the job's own changes there.
Now the watch follows `mountinfo` and marks each login's tmpfs. The mark comes a moment late, so the watch then looks whether the tmpfs is still empty, and has it walked if not (`process/root-changes-newer-login`).

A walk sees a removal only in the directory's time, which Python's new cache sets too. To refuse for every new cache would have barred root's Python in most containers. But a removal matters only if the name comes back.
So the source sends the names in those directories, and the destination refuses if it has another (`process/root-removes-beside-python-cache`).

## A file server's outdated cache

The library revalidates each path before its use, but static programs, raw calls and the loader go past it. Three measures close most of that.

| Measure | Case | Price |
|---|---|---|
| The destination revalidates the files in the rank's notes of what it has written | `process/old-cache-of-loader` | Requests in the freeze for up to 128 new and 4,096 updated files. Not measured on NFS |
| A process without the library refuses the move, with `old-pages` | `process/old-cache-of-running-static-program` | A static wrapper needs the option on NFS |
| The `exec` of a static program waits until the cache has expired | The same | Up to 61 s, once after a move. A child of `vfork` holds up the next move meanwhile |

Whether a rank had used FUSE was first read from the library's notes. They leave out `/run`, and a `mkdir` makes none. The keeper's marks, below, now count too (`process/old-cache-of-fuse-in-run`).

Stand-in nodes that share a mount pay nothing. The cases use FUSE. No static program was tried on NFS.

## FUSE

Only the wrappers noted a use. fanotify's mount marks need root, and inotify watches no tree. But the kernel keeps a mark on each mount for automounters: `umount2(MNT_EXPIRE)` sets it, and any use clears it.
A rank has mounts of its own, so the mark says whether this rank has used one, by whatever call.

The mark can be read only by unmounting, so the keeper reads it in the freeze, on a bind mount with which it has covered the true one. A cover would outlast the host's unmount and hide the next mount, so the keeper follows `mountinfo`
(`process/fuse-mounted-anew`). The price is that a `stat` or `df` counts as a use, and that the host's `umount` is no longer kept busy by a rank.

## Another user's file that is removed during a move

The destination made its view from the first pass's names. Now every pass has them, and the attempt is aborted if the view shows a name that the source has lost. The next attempt is right.
To abort for any lost name would have barred drains beside a busy `/tmp`.

## mremap

The rule that kept parts need one ancestry now holds for all parts that may join. The guess was that this would do, but the case still failed: a new part got its advice as it was mapped, and so the next one could not join it.
Now all are mapped first. A kept part that has advice can pass on no ancestry, so at first it was sent again if new parts adjoined no other.
With `MADV_HUGEPAGE` that cost a NumPy program 40% of what its twin had predicted (15 MB were left of 25). To exempt that advice left `mremap` failing (`limits/mremap-beside-huge-pages`).

`smaps` showed that program's heap as a plain part, the arrays with huge pages, and a plain top. So the plain part has the ancestry, and the arrays are only in the way.
Now the destination moves advised parts aside, maps plain memory in their place and for the new parts, and moves them back (`limits/mremap-across-huge-pages`). A moved mapping keeps its ancestry and its offset.
They are sent again only if the chain has new parts and no plain one is kept. For that moment they count twice against `ulimit -v`.

An array that fills the gap between two others during the pre-copy can therefore cost their pre-copy, as it already did for arrays without advice. That cost was not measured.

## Listings

`glob` takes the wrappers through `GLOB_ALTDIRFUNC`, and `fts` gets an order if the program gives none. `nftw` has no such hook, so the library has its own, and its own `scandir`.
`process/tree-walks` compares them with the C library's for all 32 sets of flags and four answers of the callback, on a tree with loops, dangling links and unreadable directories.
They keep no real inode numbers, so a rank can move inside them. The hooks for `longjmp` and the personality routine, which counted open walks, are deleted.

## Reserved space

Before Linux 6.5 no call tells a reserved page of a tmpfs from a hole, but a fault does: it adds a block only for a hole. The source touches the holes in order until it has found all surplus blocks.
At the first true hole, or at the end, it refuses. So a file that is reserved whole still moves, and the probe costs the source one page. The pages that it has touched count as data from then on.
The test stands in for such a kernel by making `cachestat` fail.

## Pids

The keeper let the counter leave the range if threads explained that. Now the library reports a new process whose pid lies beyond it: after `fork`, `posix_spawn`, at `exec` and at its own start. The threads of a static program
excuse nothing any more. The job stops with 125, which is no fix.

## What is left, and why

[A third attempt](static-programs.md) has since narrowed the first three rows, and says what remains of them.

| Remainder | Why it is open |
|---|---|
| A dynamic program's raw call or its loader sees a server's outdated cache, for a name that is not in the rank's notes | We found no call by which an ordinary user drops a mount's cached names. Revalidating whole directories has no bound, since the next path is unknown. Waiting takes 60 s in the freeze. To refuse would bar every move on NFS, since any program may make a raw call later. Only stopping each call by ptrace or seccomp for that minute would be exact. That was not built |
| `getdents` lists in another order on ext4 | The order follows a seed of the whole disk. The two orders can be compared, but they always differ, and whether a rank will list again is the future. So that refusal would bar every move between ext4 disks. A program that lists once gets what `mpirun` could give it on that node. One that compares two listings does not. A large directory without an index would keep its order of creation, but `FS_IOC_SETFLAGS` did not clear that flag, even for root. Unlike the cache, the difference never expires, so no wait helps. To answer `getdents` from outside needs a filter, as in the next row |
| A static program sees other groups as 65534 | Without privilege a user namespace maps one group. To stop at each `exec` of a static program would end the jobs of nearly all users who have one, although few such programs ask about groups. A seccomp filter from that `exec` on could pass `chown` and `getgroups` to the owner service. It was not built: no filter can be taken off, and one bars each later move of the program and its children, which is the whole rank behind a static wrapper. It would also have to stop every `stat` |

## Two more, from a second tester

- **A bind mount in the system's directories that shows a part of a root.** The check passed over changes there, rightly, since they travel with the root. But the rank then saw the destination's own
  mount at that path. Such a mount is now an alias of the root, as it already was outside the system's directories.
  So is a bind mount of a single file or a read-only one, wherever it lies (`process/root-writes-through-bound-file`). Such a mount keeps the old file when the job replaces the name in the root. Each pass looks for that, and refuses.
- **A store through a mapping of a tmpfs file** sets no time if the page was read first. The close is reported, but so is that of every file which Fortran has only opened. To refuse them all
  would bar those programs, and the old contents are not known. The refusal is now as narrow as the kernel allows: a file on a tmpfs, outside the roots, not empty,
  that the job has had open for writing. Where no watch reports that, as in a container, the agent digests those files when the job's first rank starts, and compares (`process/root-stores-to-unwatched-tmpfs`).
  The time of access was no way out: `mmap` sets it, but under `relatime` only once a day. An ordinary user's move is refused for any such file that the user may write.

## An outsider's rename during the walk

`test_input_that_an_outsider_replaces_all_the_time_travels` failed once: the rank read an empty file, although the outsider only ever renames whole ones into place.
Reading the sender gave two ways to that, and a unit test shows each. We do not know which of them the failed run took.

- The walk met one file twice, as the empty draft and under its final name, and the pass took the names for hard links. It read the contents by the first name, which led to the next draft by then.
  Names that share a file with one link are now looked at again, up to eight times.
- A file that took a name after the walk was sent with the size of the old one. It now has its own.

A second reader found three ways that remain, all within the last pass. A draft that is absent at each of the eight looks keeps its stale identity. A file that already has a copy, and is replaced after the walk,
is sent at the old size. And a new file that gets the old one's inode number is not noticed.

Those were two patches on one cause: the pass took a file's identity and size from the walk, its digests from one open and its contents from another. A test that replaces a file all the time, and checks the copy
after each of 30 passes, failed within 0.2 s in spite of both. They are deleted, and the walk now only says which names need a look.

- A name is opened once. Identity, status and contents come from that descriptor.
- While it is open, no other file can get its inode number. So that is when the file's other names are checked, and only those that still lead to it become hard links.
- A name that leads to another file than in the walk gets a copy of its own. One that has gone is removed; before, it kept the contents of an earlier pass, which may have been cut short.
- Digests that the threads have made ahead count only if identity, size and times were the walk's at both opens, and the time of change is from an earlier tick than the walk. Otherwise they are made from the descriptor.

| Option | Why not |
|---|---|
| Repeat the walk until nothing has changed | A busy neighbour would bar the drain |
| Keep each file open from its digest until it is sent | On a tmpfs all files are digested, up to 262,144 of them |
| Tell files apart by their time of birth | It is as coarse as the other times, and ext4 gives a freed number to the next draft within one tick |

The copy is still no snapshot of the tree. If an outsider renames a changed file after the last walk, to a name that the walk has not met, the group sees it under neither name. The first node keeps it.
Six of the tests in `renamed_files_test.cpp` fail with the old sender.
