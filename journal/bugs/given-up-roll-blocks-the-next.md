# A roll that was given up blocked later rolls

**Symptom.** After `ferry undrain`, a roll with another command waited 30 minutes for the old command's reboot.

**Cause.** The ledger did not show the undrain.

**Fix.** It now shows that the roll's hold is lifted. Another roll then ignores that step, unless its command still runs.

**Cost.** None.

**Test.** `operator/given-up-roll-blocks-the-next`.

**Found by.** An independent tester (a model).
