# A rank that listened in a temporary directory could not move

**Symptom.** A drain was refused for a foreign socket. The program had moved while ferry [made a `TMPDIR`](../no-tmpdir.md).

**Cause.** Only sockets in the scratch directory are rebuilt.

**Still open.** dde19c54 also rebuilt a socket in a private temporary directory that was younger than the rank. If both nodes saw the directory, the new socket had another name until the commit.
That was undone, because it turned a refusal into two ways to end a job:

- The new socket had another inode number. A program that removes its socket only if the number is the same left it, and could not remove the directory.
- A destination that died before the commit left the socket of the other name behind, with the same result. Only the destination knew that name.

A second attempt must translate the socket's number, and have the source remove the other name.
To bind such sockets in the scratch directory, as for Python's workers, was rejected: outsiders could not reach them even if nothing moves.

A second attempt, e7be9c99, kept the inode number, and bound the new socket under `chroot` until the commit. It passed all four cases, and was undone too. It took a young private directory as proof that only the rank connects.
But the job's script or a parted rank then got `ECONNREFUSED`, and what a sibling sent during the freeze was lost with status 0 (`apps/listener-for-job-script`, `apps/listener-parted-from-caller`, `apps/listener-drops-backlog`).

**Test.** `apps/listener-changes-inode` passes by the refusal. `apps/listener-in-default-tmpdir` is expected to fail.
`apps/listener-survives-moves`, `apps/listener-on-local-disk` and `apps/dead-destination-leaves-socket` do not get past their set-up.

**Found by.** An independent tester (a model). Another found the faults of the attempt.

**Why no third attempt was made.** When the drain looks, `apps/listener-on-local-disk` must move and `apps/listener-for-job-script` must keep a caller who comes later to the old node, and nothing in the kernel tells who will call.
To serve both, the old node would have to forward connections, but a drained node has no duties. A rule that moves the socket only if the user has no other process on the node would help all nodes but the script's. It was not built. The same holds for a named pipe.
