# Stores are on record until they have a receipt

## The problem

Thirteen cases had one cause: ferry inferred "done" from finding nothing. A record named the nodes that held a store, a search looked for stores there, and an empty answer closed the record.
So a lock, an I/O error, an unmounted disk or a launcher that had not yet heard anything each gave status 0 beside an outdated restart file, and erased the way to the new one.

## The design

[The manual](../docs/internals/store-records.md) has the stages. Three choices carry it.

- **Facts only grow.** An entry's stage only rises, so the logs of nodes and commands merge in any order. They travel by whatever way there is: a shared `$FERRY_HOME`, the nodes' reports, and the answers to `ferry recover`.
- **The source names the copy, and the destination its stores.** The source cannot know the paths, but its entry stands in for them until they are known. The holder in a record of 0.2.0 is just such an entry, so old records need almost no code.
- **Obsolete is decided by ranks and epochs.** That holds even if the source died in the commit and noted nothing.

## Options that lose

None of these was built.

| Option | Why not |
|---|---|
| One file for each writer, rewritten | A node's next agent would overwrite what the last one knew |
| A holder's silence about a store means that it was returned | So does an old or empty disk under `$FERRY_HOME` |
| Receipts on the first node | It is the node that is most likely gone. The holder must be asked anyway |
| Refuse a move whose record cannot be written | A hung home directory would cost a drain, and then the job. Three parties write, and the move waits 2 s at most |
| Every missing store is a loss | Each job has an empty store in `/dev/shm`, so every reboot would need `--gone`. An entry says whether the store has held a file, and on which file system it was made |
| Report a loss once, and close the record | The second `ferry recover` would exit 0 beside outdated files. It is done only for a store that came empty, so that one temporary file and a reboot do not bar a requeue |
| `--gone` marks a store as removed | If the node did come back, its store would be deleted without a receipt. So "given up" is a stage below "obsolete" |
| Bar later jobs only within one Slurm allocation, [as before](silent-first-node.md) | A requeue is a later allocation, and is the usual reader of the old restart file. A job that has waited for days can now be refused |

## What went wrong

- A copy was taken for its group's only one because it listed all ranks. It still lists those that have moved on, so the first node kept no history, and `parted-copies-in-two-rounds` failed.
- A store was logged before it knew that it was empty. The audit's `last_gasp` then got status 1 for an empty `/dev/shm`. `returns/reboot-clears-shared-memory` now covers that.
- A tester found that the bar took a suspended job for an ended one (`returns/paused-job-bars-another`). A holder whose port takes calls, and whose agent does not answer, now counts as suspended.
- `test_under_slurm` left a store now and then. The first guess was a removal that had lost its lock and counted as busy. That hole was closed (`returns/removal-cut-short`), but was not the cause: the time limit's SIGTERM made the first node count as at risk, so the copy was kept.

## What is left

- A change that the user may not make at home leaves its store "kept", with the job's status, and `ferry recover` does not try it again. Status 125 for that was written and taken back: `home/cache-in-read-only-directory` requires 0.
- The holder notices within a second that an empty store has got a file. If it dies in that second, and the store vanishes from a disk that is still there, nobody is told.
- Without a shared `$FERRY_HOME`, a launcher that was dead during a group's first move knows nothing of it. `ferry recover` learns of it from either end, but not if both are off.
- Other programs than `ferry run` can still read an outdated first node. [That cannot be helped](silent-first-node.md).

## Checks

`simulate stores` runs the real table, rules and verdict through moves, partings, aborts, returns and recoveries, with a crash, a lost log tail or a lost disk after any step.
After each step, every synced version must be at home or in a store that is open in the logs, unless its only disk was lost. `make plant-bugs` has five bugs for it.
The order of the steps is the simulator's copy of the agent's, so only the reproducers check the agent's own.
