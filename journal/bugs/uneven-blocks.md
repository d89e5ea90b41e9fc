# Collectives with blocks of different lengths gave other bytes, or hung

**Symptom.** MPI wants all ranks of a gather to give blocks of one length, but programs send a string with its own length into a roomy buffer. On several nodes,
ferry's own gathers and scatters could then misplace or cut blocks, hang, or fail with `MPI_ERR_TRUNCATE`.

**Cause.** Each rank chose a block's way by its own length, and assumed that the others chose alike. Reading for that assumption found it in five more places: a broadcast's tree,
a broadcast that a rank with a short buffer passed on cut, the bundles of an all-to-all, the moment at which ranks look for teams, and their vote on a large packed copy.
And a packed copy was unpacked whole, so a short block left bytes of the heap in a strided buffer.

**Fix.** Only a block's sender chooses its way, and the length travels with it. A strided receive buffer is packed before the call. A short block lands at its place.

In an allgather, and in an all-to-all's bundles, a receiver finds each block by the length that it expects. Each post and message therefore has a stamp: 24 bits of a hash of the call's number, kind and root, and of those lengths.
Another stamp stops the job. No error handler is called, since the other ranks would wait for ever.

With 4 ranks on one machine and blocks of one or two words, MPICH, Intel MPI and Open MPI 5 each put a gather's and an allgather's short blocks at their places. All three overwrote the rest of one block's room in the gather.
Open MPI 5 did not finish the all-to-all. With different lengths to receive in an allgather, MPICH aborted and Intel MPI went on.

A count of 0 still goes to the library, which returns at once. Taking part would have broken a program in which only some ranks make the empty call. So a rank that wrongly gives 0 is one call behind from then on.
If its next call has the same kind and root, it gets the earlier call's data, as [under all four libraries](../final-audit.md#a-count-of-0). Another call stops the job, or hangs it, as a barrier after a broadcast did.

**Cost.** A strided receive buffer is read once more. Long broadcasts, gathers and scatters alone no longer make the ranks look for teams.

**Test.** `tests/programs/collectives/lengths.c` in three tests of `test_collectives.py`, and `Collectives.PutShortBlocksAtTheirPlaces`, which also closes boards at any point.

**Found by.** A second reader.
