# A rank cannot reach another rank's multiprocessing.Manager

**Symptom.** Two Python ranks of one node shared a manager's dictionary. The second failed with `FileNotFoundError`, although
the job had set `TMPDIR`. It works under `mpirun`.

**Cause.** The manager's socket is bound in its rank's scratch directory, so that it can move. No other rank sees that
directory.

**Fix.** A `connect` that does not find such a socket hands its socket to the owner service, which [finds the node's other ranks](../pids-of-a-node.md) and connects it through the owner's root directory.
That works after a move too. The first version followed only the link in `TMPDIR`, but Python passes on the name that `getsockname` gives.

Earlier attempts failed. With a `TMPDIR` of the job's, the scratch directory is memory in the rank's own mount namespace, so no path leads another
rank there. An abstract address would, but every user of the node could then reach the fork server, which asks for no key. A socket that is bound
where it was asked for cannot move: on a file server the destination could not take its name before the commit. That would bar every rank with a
manager or a fork server, to serve a use that fails under `mpirun` too as soon as the job has two nodes.

A trial bound the socket where it was asked for. The second rank got its answer, and the drain was then refused for both ranks. Nor would it help to bind it so only once
another rank calls: one that first calls after a move would fail, although the drain had succeeded. A program that gives the manager an `address` of its own works as under `mpirun`, and is
refused by name.

**Cost.** A connection between two ranks refuses their move by name, for as long as it is open.

**Test.** `process/manager-of-another-rank`, `test_a_rank_reaches_its_neighbours_manager_after_a_drain`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
