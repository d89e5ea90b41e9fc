# A rank that listened in a temporary directory could not move

**Symptom.** A drain was refused for a foreign socket. The program had moved while ferry [made a `TMPDIR`](../no-tmpdir.md).

**Cause.** Only sockets in the scratch directory are rebuilt.

**Two attempts that failed.** dde19c54 also rebuilt a socket in a private temporary directory that was younger than the rank. If both nodes saw the directory, the new socket had another name until the commit.
That was undone, because it turned a refusal into two ways to end a job:

- The new socket had another inode number. A program that removes its socket only if the number is the same left it, and could not remove the directory.
- A destination that died before the commit left the socket of the other name behind, with the same result. Only the destination knew that name.

A second attempt must translate the socket's number, and have the source remove the other name.
To bind such sockets in the scratch directory, as for Python's workers, was rejected: outsiders could not reach them even if nothing moves.

A second attempt, e7be9c99, kept the inode number, and bound the new socket under `chroot` until the commit. It passed all four cases, and was undone too. It took a young private directory as proof that only the rank connects.
But the job's script or a parted rank then got `ECONNREFUSED`, and what a sibling sent during the freeze was lost with status 0 (`apps/listener-for-job-script`, `apps/listener-parted-from-caller`, `apps/listener-drops-backlog`).

**Fix.** The third attempt is the second, with a rule on who may call. Nothing in the kernel tells who will, but ferry knows who stays behind.

| Who stays | The socket |
|---|---|
| Nobody of the job | Moves |
| Anybody, and the destination has the same kernel and the same file | Moves. The destination renames its socket over the old one and then looks at the old one's queue. A caller there aborts the move |
| A rank of the same group | Is refused (`connections`) |
| The job's script or launcher | Is refused, unless the rank has a connection to the socket itself, or the socket is in a store, which the script cannot name |

The source also looks at the queue once more after it has sent the image, since a rank of the same transfer may have been stopped later.
A socket directly in the temporary directory now counts too, as it did in 0.2.0.

To forward calls from the old node was not built: a drained node has no duties. To refuse only a rank that sleeps in `accept` would pass the cases, but would harm a script whose rank accepts later.

**What is left.** A process outside the job that first calls after the move is refused, on a node without the script or for a socket that the rank calls too. Histories with and without it are equal until the move.
A second reader (a model) accepts that as a limit: only the drained node could forward the call, and the caller gets an error. A later writer to a named pipe gets none, and waits.

**Test.** `apps/listener-in-default-tmpdir`, `apps/listener-survives-moves`, `apps/listener-on-local-disk`, `apps/listener-of-ordinary-user`, `apps/dead-destination-leaves-socket` and `apps/listener-called-by-mate`. The three cases that ended the second attempt still pass.

**Found by.** An independent tester (a model). Another found the faults of the attempts.
