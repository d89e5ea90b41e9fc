# A kept copy is not delivered after a boot has emptied /tmp

**Symptom.** `ferry recover` exits 0 although a boot has removed the output from the first node. The kept copy still has it.

**Cause.** `was_taken_away()` takes the boot's cleaner for the user.

**Fix.** The receipt names the boot. If the node has rebooted, and the root has changed since and has no entry from before the receipt, `ferry recover` exits 1 and says how to decide. It does not deliver the copy: the user may have removed the only directory, and a restart file that came back would give a wrong answer.

**Cost.** That user too gets status 1, until the copy is removed. A cleaner that spares some entry, or runs without a boot, still counts as the user. The case had not renewed the boot id, and now does.

**Test.** `returns/kept-copy-after-boot-clears-tmp`, `returns/kept-copy-in-doubt-stays`, `returns/kept-copy-doubts-tidy-user`.

**Found by.** An independent tester (a model).
