# A kept copy is not delivered after a boot has emptied /tmp

**Symptom.** `ferry recover` exits 0 although a boot has removed the output from the first node. The kept copy still has it.

**Cause.** `was_taken_away()` takes the boot's cleaner for the user.

**Fix.** Open, and not tried. The receipt would have to name the boot.

**Test.** `returns/kept-copy-after-boot-clears-tmp`.

**Found by.** An independent tester (a model).
