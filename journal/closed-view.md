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
| Everything, on the group's first node | What is written there is in its place |
| Everything, for root | [Its watch](roots-of-root.md) names what is left behind, and the job goes on. Root writes in `/var` and `/etc` for good reasons |
| Everything, with `--accept local-files` | The user has accepted that files stay behind |

## Cost

One more child process for each arriving rank, which was not timed. A write that used to be lost now fails with `EROFS`, and a script that ignores that still exits with 0.

## What is left

- A disk that is mounted on the spare after the arrival is not closed.
- Nor is a bare mount point in whose top the user may not write, since no trial store can be made there. That move needs `--accept mounts`.
- Another user's file that the job may write on both nodes is closed too, so a job that only locks it fails after a move, where release 0.3.0 went on (`returns/shared-lock-file-closed-after-move`, found by a reviewer, a model).
  No fix was built. If it stayed open, a write would be lost in silence. A check at the rank's end would take each bystander's write for the job's, and a lock on a copy would exclude nobody. A note of each such file that a rank has opened for writing could refuse the move.
