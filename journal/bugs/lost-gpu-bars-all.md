# One GPU that did not answer barred the moves from all others

**Symptom.** None was seen on a real GPU. On the stand-in, every CUDA rank of the node was refused.

**Cause.** The survey failed as a whole when NVML refused one handle.

**Fix.** The survey records the fault for that GPU. Only a rank that may see it is refused, as is one that names any GPU by its UUID. Whether the real driver restores with no pair for the lost GPU is not known; if not, the move fails before its commit.

**Cost.** None.

**Test.** `test_a_gpu_that_does_not_answer_bars_only_the_ranks_that_see_it`.

**Found by.** A reviewer (a model), who read NVML's header.
