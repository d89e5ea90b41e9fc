# A move handed a collective back to the library

**Symptom.** A job that was right without moves gave wrong data after them, by [the library's bug](intel-allgather-of-records.md).

**Cause.** Three choices followed from where the ranks were: a communicator lost its roster if its ranks were each alone, or if one was in a move at a renewal, and some calls went to the library on many nodes.

**Fix.** Whether there is a roster, and who carries out a call that moves data, follow from the nodes that the ranks began on. A rank that gets no seat is a team of its own.

Reductions [had the same bug](reduction-changes-hands.md).

**Cost.** Ranks that have been parted keep ferry's algorithms, which may be slower than the library's for them. Ranks that began apart and have come together keep the library's. Neither was measured.

**Test.** `mpi/intel-allgather-after-parting`.

**Found by.** An independent tester (a model).
