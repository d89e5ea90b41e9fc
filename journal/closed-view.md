# A moved rank's view is closed

## The problem

The search for roots finds where the user may write on the source. The spare may let it write elsewhere: on a disk that only it has, in a bare mount point, in a colleague's file, or behind a directory that cannot be listed.
Such a file stayed on the spare, and the job ended with 0. Each review found another such place, and each got a fix of its own. Nothing tells an ordinary user's process who has written a file, so no check at the end can be whole.

## The options

| Option | Result |
|---|---|
| Search the spare at the rank's end | It lists all its disks, and takes the user's other jobs' files for this one's. Only reasoned about |
| Landlock | It denies by path, but cannot be lifted or changed, and a rank's view changes with each move. Only reasoned about |
| Close every unshared local mount, for root too | A prototype of 45 lines. Of 555 cases, 22 failed: 15 changed declared input, 4 needed a store outside its root, 2 were closed too far, and 1 missed its timing. One of the two worked in a directory that the spare serves |
| **Close it for ordinary users, and only where the disk is proven to be the spare's alone** | Chosen, once [input was read-only](read-only-input.md) and [stores could lie outside their roots](stores-outside-roots.md) |

## How it works

Before a store is mounted in a rank's namespace, `mount_setattr` makes each local mount read-only that the source does not share. The store's own mounts are then made writable. All else that the view shows is cloned from closed mounts.

| Stays open | Why |
|---|---|
| A path at which the source has a file server, or any mount that is not a local disk | The spare may be that server. It is closed only if the spare has made a trial store there, and the source has been told that it does not exist |
| Credentials, ferry's own files, `/run` and `/dev` | They are each node's own by rule. `/dev/shm` has a store, and other users' entries in it are a driver's locks |
| Single files that could not become roots | ferry knows of them, and names a changed one at the rank's end |
| Up to 256 files of other users that the job may write at the source | They are lock files and logs; see below |
| Everything, on the group's first node | What is written there is in its place |
| Everything, for root | [Its watch](roots-of-root.md) names what is left behind, and the job goes on. Root writes in `/var` and `/etc` for good reasons |
| Everything, with `--accept local-files` | The user has accepted that files stay behind |

## Cost

One more child process for each arriving rank, which was not timed. A write that used to be lost now fails with `EROFS`, and a script that ignores that still exits with 0.

## Other users' files

At first these were closed too, and a job that only locked one failed after a move, where release 0.3.0 went on (`returns/shared-lock-file-closed-after-move`, found by a reviewer, a model).

| Option | Result |
|---|---|
| Leave them open | A write is lost in silence. Only reasoned about |
| Leave them open, and name each that has changed | Every daemon's log would fail the job. Only reasoned about |
| Refuse the move if a rank has opened one | It misses a lock that is first taken after the move, and bars a healthy drain. Only reasoned about |
| **Leave them open, and name one that a rank has opened for writing and that has new contents** | Chosen. A lock costs nothing, and a new line gives 125 (`returns/shared-file-written-after-move`) |

The library notes the first file that a moved rank writes on each mount, and each such file is a mount. A static program leaves no note, so after one every changed file counts.
A file that only the spare has stays closed, since the job could not have written it at home.

A second reader (a model) found two faults in that, both in `returns/shared-log-rotated-on-spare`.
A log that the spare rotated took its mount along, so the new one stayed read-only for the rest of the job. The store's thread now opens each such file again when its name is made anew.
And one line in a node's log barred every further drain and gave 125, where release 0.3.0 gave 0. Such a line is in its place, as one that goes through syslog is, so `/var/log` no longer counts.
Elsewhere a pid in a lock file still gives 125, since nothing tells it from a result. A write to a file that its owner then replaces by an empty one is not named.

## Mounts that come later

The store's thread waits on the host's table of mounts, and closes each new one in every rank (`returns/disk-mounted-after-move`). To make the ranks' mounts private would leave no gap, but they would then miss a file server that is mounted later, and keep a failed disk busy. [A trial](remedies-for-file-limits.md#removed) showed the first.
The trial store for a bare mount point is made in the first of 4,096 directories that the user may write, and not only in its top (`returns/users-result-deep-under-first-nodes-mount`).

## What is left

- The kernel gives a mount that propagates its own flags, and has no way to hold it back. So a new disk is writable until that thread has run.
- A bare mount point in which no trial store can be made looks like the server's own directory, and stays open. That move needs `--accept mounts`.
- In both, a note tells that a rank has written on the mount. At the rank's end ferry searches that mount for the user's new files, and names them with status 125 (`returns/later-result-under-first-nodes-mount`). After a static program it searches every such mount that is still open, which has no test.
  A note for each directory would also reach behind one that cannot be listed. It was not built, since the library cannot tell these mounts from a store, and a rank whose 131,072 notes are used up can never move.
