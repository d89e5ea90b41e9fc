# Two new refusals stop three older cases in their set-up

**Symptom.** `control/mount-hangs-in-freeze`, `memory/destination-disk-hangs-in-freeze` and `returns/clean-up-takes-other-jobs-result` passed at d5b70119. Now the move that each needs is refused.

**Cause.** In the first two, the destination mounts a directory that is local on the source, and `check_not_served` refuses to give the ranks a private copy of it. In the third, one job's drain closes the other job's spare on that machine, since the machine may lose power.

**Fix.** For the first two, such a directory now [stays behind by itself](served-root-bars-a-move.md). They are unchanged. The third case moved a rank onto a machine that may lose power, so it now undrains that first. An independent tester (a model) has judged it as strict.

**Cost.** See that entry.

**Test.** The three cases.

**Found by.** The test suite.
