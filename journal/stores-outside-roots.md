# A store may lie outside its root

## The problem

A store was made in its root, so whatever the user could not make a directory in could not travel. Seven open bugs had that one cause:

- A user's file in a directory of root's stayed behind. A moved rank then wrote the spare's, in silence if the group had no root. The check for that ended a healthy job after a mere `chmod` on the spare.
- An empty root that the spare could not write was kept in memory and "passed over". It lost its first node in three ways, and the job's first write there failed, as in `/scratch/$SLURM_JOB_ID` of a second allocation.
- A disk that the spare mounted late hid the store, and `tar` in the job's script failed on it.

A trial on the kernel showed that an ordinary user can mount a copy on a single file, and on a name in a directory of root's that only its namespace has.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| When does a store lie outside? | Only if the root cannot hold it, or the same disk has a better place | Always: the copy of a 2 TB scratch disk would land on the system's disk, and the return on a first node could no longer give names by hard links |
| Which place? | Another root of the group, then the job's directories, then `/var/tmp`, `/tmp` and `/dev/shm`. A disk before memory, the root's own disk first, then the most room | `/var/tmp` first: hosts on one machine may share it, and each would take the other's stores for its own. All these places are searched by `ferry recover` already, so it needed no change |
| What is the root of a single file? | The file's own path. The tree has it as its only entry, and stands for its directory | Its directory, with a list of names: `/var` would then contain `/var/tmp` and every other path below it, in each place that asks which root has a path |
| How is that recorded? | A second piece in the file `record` | A new field: the codec is positional, so the stores of 0.2.0 and 0.3.0 would not open. A mark file: a cleaner can take it alone |
| How many single files? | 64, those changed last. The rest are checked as before | No bound: each takes a store of about 12 inodes, and its syncs in the freeze |
| How does one come home? | In place, by a small merge of its own. A conflict leaves the job's version in the store, with status 125 | The general merge stages files in the root and gives second versions names there, and both need the right to write that directory |
| A root that the spare lacks | A read-only cover on the nearest directory, with a bind mount for each real entry | An overlay: the kernel refuses a lower layer that has the site's mounts below it. A cover for `/` would need `pivot_root` under processes that already run |
| An unused root that cannot be shown | It gets a store all the same, which is not mounted | Keeping its steps in memory, as before, was a second way to send a root, and dropped its bind mounts. Covering a disk that does not answer: a disk that is merely slow would hide its software from the job |
| A late mount | If the first node's mount point is an empty directory here, the store lies elsewhere on that disk, and the ranks' view is mounted on that very point | Reaching the store by descriptors: after a kill it would still be hidden from `ferry recover`, and a mount above the root would cover the ranks' copy in silence, where today the job stops. A refusal was tried before, and barred healthy drains |

The kernel puts a mount that propagates from the host beneath one that the namespace already has at that point. That is why a root below the top of the late disk needs a cover there.

## What went wrong

- The first single file in a test refused its move. `chown USER FILE` leaves the group root, which no copy can have, and the job had changed the file. Since it is written in place at home, that is now only a warning.
- A conflict on a single file first ended with status 0, because a change that stays in its store was only a note. It now counts as another version in place.
- New files get the device number of the first copy on their disk. A single file from another disk could have been that first one, so the copies of the working directories now come first, and those outside their roots last.
- A cover on `/var/local` hid the keeper's own mounts, since it was made from the agent's listing. `returns/daemons-log-refuses-move` showed it.
- A root that is not mounted must not travel on if the ranks have made its path in another root's copy. The next host would mount the empty one over their files.
- A used root first went to any other disk, with a warning. A reviewer (a model) gave one spare a read-only scratch disk and a second one of 12 MiB, and the next spare a sound one of 64 MiB. The drain took the first, and the job's 30 MiB result failed with `ENOSPC`. Release 0.3.0 had refused that spare and taken the next.
  Now a place on another disk must be at least as large as the one that the job leaves, or the move is refused (`returns/spare-has-only-a-smaller-disk`). Sizes are compared, since free room changes between a dry run and the drain. To refuse every other disk would have barred the moves that this design is for.

## A root that is a whole disk

Commit 9ef5fa51 has two attempts for a store on the first node, and the next commit removes them.

| Attempt | `tar` over the root | The user's `find -mtime +30 -delete` (`home/user-tidies-beside-returned-group`) | Why not |
|---|---|---|---|
| None | Exits 2 | The job goes on | |
| The store can be listed | Exits 0, and packs the store's own files too | The job ends with 125, since the canary goes | It ends a healthy job |
| The store lies in `/var/tmp`, if that disk is as large | Exits 0, and packs the seal too | The job goes on | See below |

The second passed the 15 other cases that were run, which were chosen for a move back to the first node. But it does nothing where the scratch disk is the larger one, which is why sites have one.
Where it applies, it takes the job's files off their fast disk or out of memory for the rest of the job, to spare a script one option. That cost was not timed.

## What is left

- A root that is unused at the move, or a single file, may land on a smaller disk, and the job can fill that later.
- Where a root is a whole disk, `tar` on the first node [still meets the store](#a-root-that-is-a-whole-disk).

## Tests

`returns/single-file-comes-home`, `returns/single-file-written-on-both`, `returns/store-outside-root-is-recovered`, `returns/empty-root-used-on-read-only-spare`, `returns/late-mount-above-root`, `returns/tar-beside-returned-group`,
`sites/empty-scratch-vanishes` and `test_a_home_directory_travels_to_a_node_that_cannot_make_it`.
