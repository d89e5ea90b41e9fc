# A move handed a reduction back to the library

**Symptom.** Under all four MPIs, a sum that ferry carried out on one node reached the library once two of its four ranks had left. No wrong sum was seen, but [an allgather](intel-allgather-after-parting.md) has gone wrong that way.

**Cause.** Whether an order was learnt, whether it had a plan, and whether the call was worthwhile all followed from the present roster. So did the order of a maximum, which decides whether zeros of both signs meet.

**Fix.** All four follow from the nodes that the ranks began on. An order that changes along the buffer, as a ring's does, is carried out across nodes as one call for each section.

One thing still follows from the roster. If a long call in place meets a NaN, the library repeats it either way, but the batches that ferry had finished are kept, and their size depends on the teams.

**Cost.** Parted ranks keep ferry's algorithm where the library's may be faster: a ring of 128 sections takes 128 calls. With over 32 partial results the batches are shorter, which bounds the memory. Neither was measured.

**Test.** `test_no_move_changes_who_carries_out_a_reduction`.

**Found by.** A review of the earlier fix.
