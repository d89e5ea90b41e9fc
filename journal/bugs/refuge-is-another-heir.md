# Files from a second allocation went to another node's heir

**Symptom.** Two nodes' files ended on one spare while another was empty, and a rank of the next run read the wrong ones.

**Cause.** A holder outside the allocation sent its files to the last node inside.

**Fix.** It gets a spare that has no other files, as a holder that is a first node does.

**Cost.** None.

**Test.** `sites/refuge-is-another-heir`.

**Found by.** An independent tester (a model).
