# Another job's spare opened in the middle of a roll's turn

**Symptom.** A roll's command rebooted a machine twice. Another job moved a rank there in between, and ended with 125. After a turn without a reboot, that job never got its spare back.

**Cause.** The roll's drain gave the other job an ordinary hold, which ends with the first reboot, and not with the turn.

**Fix.** That hold has a holder of its own, and outlasts reboots. The roll lifts it in the other job's ledger when the node is back. The other job's own `roll` holder would not do: its terms belong to that job's rolls.

A second tester broke the first version twice. Of two jobs that rolled one machine, the first to finish lifted a third job's hold; now the last does (`operator/roll-lifts-other-rolls-hold`). And `ferry undrain`, which gives a turn up, left it (`operator/given-up-roll-holds-other-jobs-spare`).

**Cost.** If the rolled job ends during a turn, the other job needs `ferry undrain`. A job that has no agent there at the drain gets no hold.

**Test.** `operator/roll-reboots-other-jobs-spare-twice` and `operator/roll-reopens-other-jobs-spare`.

**Found by.** An independent tester (a model).
