# Short messages pile up in a rank that waits for a slow peer

**Symptom.** With no move, rank 0 waited for rank 2 and meanwhile took in all 250 MiB that rank 1 sent in messages of 32 KiB. Under `mpirun` on one node it does not.

**Cause.** While a program calls MPI and receives nothing, [its bound rises](../flow-control.md) by a quarter every 250 ms.

**Fix.** None. Rank 2 may be waiting for rank 1, and rank 0 cannot know. With a fixed bound such a program hangs, although it ends under its own
launcher: `test_a_rank_takes_in_what_it_must_pass_over` is one. Asking rank 2 does not help, since it may poll or watch a file.

**Test.** `mpi/flood-beside-slow-peer`, which is expected to fail.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
