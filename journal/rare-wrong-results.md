# Nine wrong results of rare programs

[The 32 wrong results](wrong-results.md) left nine remainders, none with a test. Four have ended, three have ended in part, and two are open.
The cases are those of `tests/reproducers/run @rare-programs`. Times are from Linux 7.3 on a busy machine, one run each.

## What a job of root's changes outside its roots

The job wrote in `/opt`, the drain exited 0, and the file stayed behind. The difficulty is that daemons write in the same directories.

| Option | |
|---|---|
| Refuse if any time of change is later than the launch | `/var/log` always changes, and so does `/usr` on a node that is being patched. The walk took 2.2 s for 209,000 names. Kept only for where the kernel tells no more |
| Take the changed directories along | One `mkdir` in `/var/lib` or `/etc` would carry the node's databases and keys |
| Mount them read-only | Breaks jobs that never move |
| One fanotify group for each agent | An event names a pid, and a `mkdir` has ended before anyone can ask whose it was |
| **One fanotify group for each keeper** | The keeper reads pids in its own namespace, so every outsider is 0 |

Only a mark on a whole file system reports names, so each rank's group hears of everybody's. On a tmpfs, with nobody reading the events:

| Groups | Create and remove | Write |
|---|---|---|
| 0 | 8.9 µs | 0.52 µs |
| 4 | 16 µs | 0.62 µs |
| 32 | 86 µs | 0.66 µs |
| 120 | 301 µs | 0.55 µs |
| 32, with `FAN_MODIFY` | 88 µs | 20 µs |

So contents are watched by `FAN_CLOSE_WRITE` on the rank's own mount, and not by `FAN_MODIFY`. Only jobs of root's with several hosts pay, and only on the file systems that hold the system's directories.
In the freeze the agent asks each keeper once. Where it must walk, it does so before the freeze and leaves an inotify watch on each directory. The freeze looks only at those with events.

`__pycache__` and `/var/cache` are exempt, or root's Python would not drain without an option. At first a restore target got no watch, so nothing was seen after a first move. The case for FUSE showed that.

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
Now all are mapped first. A kept part that has advice can pass on no ancestry, so it is sent again if new parts adjoin no other.
With `MADV_HUGEPAGE` that cost a NumPy program 40% of what its twin had predicted (15 MB were left of 25), so that advice is exempt.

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

| Remainder | Why it is open |
|---|---|
| A static program, a raw call or the loader sees a server's outdated cache | We found no call by which an ordinary user drops a mount's cached names. Revalidating whole directories has no bound, since the next path is unknown. Waiting takes 60 s in the freeze. To refuse would bar every move on NFS, since any program may make a raw call later. Only stopping each call by ptrace or seccomp for that minute would be exact. That was not built |
| `getdents` lists in another order on ext4 | The order follows a seed of the whole disk. The two orders can be compared, but they always differ, and whether a rank will list again is the future. So that refusal would bar every move between ext4 disks. A program that lists once gets what `mpirun` could give it on that node. One that compares two listings does not |
| A static program sees other groups as 65534 | Without privilege a user namespace maps one group. To stop at each `exec` of a static program would end the jobs of nearly all users who have one, although few such programs ask about groups |
| Root's `truncate` on a path, or a new time of modification alone | Only `FAN_MODIFY` on the whole file system reports them, which made every write on that disk 30 times slower with 32 ranks |
| Root's change on a newer mount; a removal beside Python's new cache on an overlay | To walk every newer mount would refuse for the `/run/user` of the login that orders the drain. A directory has one time of change for both causes |
| `mremap` fails after a new part has joined one with `MADV_HUGEPAGE` | See [above](#mremap). The destination could move the kept part aside while it maps the new one. That was not built |
| `mremap` succeeds where it would have failed | An undisturbed run can show that too. Three adjacent mappings grew as one if the outer two were first touched after the middle one was made, and failed if before, so two threads' timing decides. It loses no data |
