# File servers, FUSE and locks: what moves, what is refused, and what is left

Nine known ways to a wrong result had to do with a file server, a FUSE program or a process outside the job. Each had a failing case.
This page says how each has ended, and why three remainders cannot.

## FUSE: one refusal

A FUSE program can have a cache of its own, take locks that `/proc` does not list, and fail a `close` that a stop interrupts.
ferry had three mechanisms for the locks alone: a list of those that the kernel keeps, a note for each that it does not, and notes of locks that had been free.
They still missed raw calls and locks that were free just then, and they refused a file that had been unlocked.

| Option | |
|---|---|
| More notes | Blind to raw calls, and nothing shows a program's cache |
| Refuse for every writable FUSE mount that the user can reach | Exact, but a desktop's gvfs or an unused sshfs would bar every job |
| **Refuse for the mounts that the rank works in, has open or mapped, or has opened a file on** | Kept, as `--accept fuse`. The three mechanisms are deleted |

A read-only mount does not count. Raw calls were missed at first; now [the kernel tells of them](rare-wrong-results.md#fuse).

A wrong guess was that stand-in nodes, which share one mount, have nothing to lose. They keep its caches. But the new process opens each file anew, which drops a lock at the
server, and `process/fuse-close-in-the-gap` runs on stand-in nodes. So there the refusal holds for a rank that has a file open on the mount, or has written one.

## A lock passes through a shared one

The source downgrades, the destination shares and says so, the source releases, and the destination upgrades. That costs one more message, and its round trip in the freeze.
[The first design](locks.md) had rejected this, because a write-only descriptor cannot take a POSIX read lock. Now only such a lock is released and taken. The kernel says which, by `EBADF`.

A stranger that tries without a pause never got the lock in 7 handovers each of `flock`, `lockf` and `F_OFD_SETLK`, one of them with a paused destination, nor in 4 each of `flock` and `lockf` on NFS 3 and 4.

- `flock` gives up the shared lock when an upgrade fails. So the destination does not poll for that one. It waits for the source's word, or for a second if none comes, and shares again after each failure.
- The source cannot see that the destination shares a `flock`, as there is no call to test one. Hence the message.
- The source waits for that message for half the node timeout, and 30 s at most: once the default timeout was 15 minutes, a cut in the vote held the job for seven. A first plan had it wait to the end of the move. But a destination that is cut off from the source alone would then have stopped the job, where before it took the free lock and went on.

## Old pages

`POSIX_FADV_DONTNEED` leaves a page that any process has mapped. On real NFS the case is as it is on bindfs: the old page stayed.

| Option | |
|---|---|
| Refuse if `mincore` shows any page that is left | Refuses a rank that joins another which maps the same table, and any whose log a neighbour has just appended to |
| **Compare the pages that are left with an `O_DIRECT` read** | Kept, as `--accept old-pages`. A file that has not changed since the rank began is passed over |

That covers the files that the rank holds, and those that it has written and closed if a process at the destination maps them. A file that the rank has only read, and has closed, is not covered, as nothing names it. The rank then reads what it would have read had it begun on that node.

## An outside writer, and a whole group

The check for two ranks that write one file now also looks at the descriptors of the node's other processes, before the move and in the freeze. It leaves out the ranks that commit together with the mover,
so a whole group needs no `nfs-writers`.

Two things failed. At first all of the agent's descendants counted as the job's, but the case's outsider is a child that the agent has inherited from a shell. Ranks are told by their pid namespace now.
And the search also ran in the periodic check for `ferry status`, whose rounds are spaced by 250 times their CPU time. On a busy machine a test that waits for five obstacles then took 240 s. Only a move searches now.

## A silent server

A mount that did not answer was passed over, unless a rank had started a static program. That missed raw calls, and barred drains for mounts that had no data waiting.
Now a child runs `sync`, which waits for a server only if the node has data for it. On real NFS with a dirty mapping from a raw `open`, the drain exits 1; with nothing written it exits 0.

A silent FUSE mount needs no `sync`, as the kernel hands over a file's data at its `close` or `munmap`. The three old cases showed that: their data was at the server all along. They now check just that.

The node's own disks are always synced, except on stand-in nodes, which cannot lose power alone. A failure there is a warning, since the job's local files have left, and a disk that the job never used must not bar a drain.
That sync took 7 s on a machine that was busy with builds. It comes after the ranks have left.

## Files without a name

NFS keeps a removed file that is open under a name such as `.nfs0123`. The destination links that to a new name, opens it, and removes the name, so that its own client hides the file too.
Each client removes its hidden name at its last close. So the file stays the one that other machines have open, nothing is copied, and an abort needs no cleaning up. Its locks are handed over like any other file's.

For a mapping of a removed local file, root reads the count of links in `/proc/PID/map_files`. Another user has no call for that, so ferry lists the disk's directories, other than the system's, for the inode number.
The walk for local files would not do: it does not run between nodes that share the disk. A file without a name never gets one again, so the freeze does not repeat the search.

## What is left, and why

| Limit | Proof | Test |
|---|---|---|
| An outsider that first opens the rank's file after the move writes from another client | Two runs, one with that later open and one without, are alike until the move. To refuse one is to refuse every rank that writes a file. Nor may an ordinary user see another user's descriptors | `test_limit_an_outsider_that_first_opens_the_file_after_the_move_writes_from_another_client` |
| An outsider on another machine holds a nameless file of a server that hides no name | No call shows another client's descriptors, and no path leads the destination to the file | `limits/nameless-file-of-outsider` |
| An outsider takes a shared lock during a handover, or any lock if the rank's POSIX lock is on a write-only descriptor | No call gives a lock to another owner, so both copies must hold it at once, or neither. The same gap opens if the source dies in the handover, or the destination stands still for half the node timeout. To refuse would bar GROMACS and HDF5 | The two `test_limit_` tests in `tests/system/test_lock_gap.py` |
