# Slurm's RESUME opened a node that had been drained before its hand-back

**Symptom.** A node was drained by hand, or as slow. Slurm took it back and resumed it with no reboot, and it returned as a spare.

**Cause.** The drain of a drained node answered at once, and the hand-back then ended the agent before the root had Slurm's hold. The next agent found a new allocation and no such hold, and took that for a reboot.

**Fix.** Such a drain waits for the root too.

**Cost.** It can take 3 s longer if the root is silent, and the hold is then still lost.

**Test.** `test_slurms_resume_opens_no_node_that_was_drained_before_its_hand_back`.

**Found by.** `make nine-days`, once it checked this.
