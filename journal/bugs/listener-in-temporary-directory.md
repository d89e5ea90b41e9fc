# A rank that listened in a temporary directory could not move

**Symptom.** A drain was refused for a foreign socket. The program had moved while ferry [made a `TMPDIR`](../no-tmpdir.md).

**Cause.** Only sockets in the scratch directory were rebuilt.

**Fix.** A socket is also rebuilt if it lies in a private temporary directory that is younger than the rank. A socket elsewhere may be meant for processes outside the job, and still refuses the move.
If both nodes see the directory, the new socket has another name until the commit is granted, so an aborted move leaves the old one reachable.

To bind such sockets in the scratch directory, as for Python's workers, was rejected: outsiders could not reach them even if nothing moves.

**Cost.** An outsider that first connects to such a socket after the move is refused.

**Test.** `apps/listener-in-default-tmpdir`, `apps/listener-survives-moves` and `apps/listener-on-local-disk`.

**Found by.** An independent tester (a model).
