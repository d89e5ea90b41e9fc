# A lost job waits for the node timeout if its source dies just before its consent

**Symptom.** A source died after its destination was ready, and before its own consent. The rank was lost, but the job stood for the node timeout instead of 5 s.

**Cause.** A destination that has been ready keeps the move for the node timeout, and that counts as a claim on the rank.

**Fix.** None has been tried. It would change when a destination may give up, on which the commit's safety rests.

**Cost.** None.

**Test.** `control/source-dies-before-consent`, an expected failure.

**Found by.** An independent tester (a model).
