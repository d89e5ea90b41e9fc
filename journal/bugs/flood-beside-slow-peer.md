# Short messages pile up in a rank that waits for a slow peer

**Symptom.** With no move, rank 0 waited for rank 2 and meanwhile took in all 250 MiB that rank 1 sent in messages of 32 KiB. Under `mpirun` on one node it does not.

**Cause.** While a program calls MPI and receives nothing, [its bound rises](../flow-control.md) by a quarter every 250 ms.

**Why it is hard.** Rank 2 may be waiting for rank 1, and rank 0 cannot know. With a fixed bound such a program hangs, although it ends under its own
launcher: `test_a_rank_takes_in_what_it_must_pass_over` is one. Asking rank 2 does not help, since it may poll or watch a file.

Asking was built all the same (3bb93e89), and undone. A rank that withheld credit asked those that it waited for, and they asked on. If no answer came, it took them to compute,
and its bound rose by only 1 MiB a second. That held the memory down, except under Open MPI 5. But an independent tester (a model) found three correct programs that then crawled, one for 126 s in place of 4 s:

- `MPI_Win_wait` names no origin, so an unrelated open receive was taken for the whole wait (`mpi/epoch-behind-messages-crawls`).
- A wait for a lock led to its target and not to its holder, and a circle of questions looked like a rank that computes (`mpi/lock-behind-messages-crawls`).
- An answer held for 1 s, and a rank in the middle of the chain called MPI only every 8 s (`mpi/token-behind-messages-crawls`).

So silence does not show that no relief is needed.

**Fix.** Two rules, of which [flow control](../flow-control.md#a-bound-at-last) has the reasons. A rank holds its senders back only on the word of those that it waits for, and no relief takes more than the node has free.

**Test.** `mpi/flood-beside-slow-peer`, `mpi/flood-beside-distant-slow-rank`, `mpi/flood-under-open-mpi-5`, `mpi/flood-beside-waitall` and `mpi/flood-at-memory-limit`. The three cases above still pass.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
