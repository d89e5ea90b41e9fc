# Another job's spare opened in the middle of a roll's turn

**Symptom.** A roll's command rebooted a machine twice. Another job moved a rank there in between, and ended with 125. After a turn without a reboot, that job never got its spare back.

**Cause.** The roll's drain gave the other job an ordinary hold, which ends with the first reboot, and not with the turn.

**Fix.** That hold has a holder of its own, and outlasts reboots. The roll lifts it in the other job's ledger when the node is back. The other job's own `roll` holder would not do: its terms belong to that job's rolls.

**Cost.** If the rolled job ends during a turn, the other job needs `ferry undrain`. If two jobs roll one machine at once, the first to finish lifts a third job's hold. A job that has no agent there at the drain gets no hold.

**Test.** `operator/roll-reboots-other-jobs-spare-twice` and `operator/roll-reopens-other-jobs-spare`.

**Found by.** An independent tester (a model).
