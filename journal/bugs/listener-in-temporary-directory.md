# A rank that listened in a temporary directory could not move

**Symptom.** A drain was refused for a foreign socket. The program had moved while ferry [made a `TMPDIR`](../no-tmpdir.md).

**Cause.** Only sockets in the scratch directory were rebuilt.

**Fix.** A socket is also rebuilt in a private temporary directory that is younger than the rank, and keeps its inode number.
If both nodes see the directory, the destination binds the new socket under `chroot`, so that its address is right while its file lies outside that directory. It gets the true name when the commit is granted.

A first attempt, dde19c54, kept the new socket inside the directory. It was undone, because it turned a refusal into two ways to end a job:

- The new socket had another inode number. A program that removes its socket only if the number is the same left it, and could not remove the directory.
- A destination that died before the commit left its socket there, with the same result.

To have the source remove that socket was rejected: the rank must be thawed before any disk is asked, and could get there first.
So was binding such sockets in the scratch directory, as for Python's workers: outsiders could not reach them even if nothing moves.

**Cost.** A process for each such socket, and for each named connection, in the freeze. A destination that shares the directory and dies can leave a socket `.ferry-store-*` beside it. The image has a new field.

**Test.** `apps/listener-in-default-tmpdir`, `apps/listener-survives-moves`, `apps/listener-on-local-disk`, `apps/listener-changes-inode`, `apps/dead-destination-leaves-socket`.

**Found by.** An independent tester (a model). Another found the faults of the first attempt.
