# An heir's stated slots were ignored

**Symptom.** After a hand-back, `--host n0:2,n2:1,n3:1` started more than four ranks.

**Cause.** The heir got the slots of the place, which were the gone node's CPUs.

**Fix.** If a list states other slots than the allocation's, the place gets those stated for its heir.

**Cost.** None.

**Test.** `sites/heir-ignores-stated-slots`.

**Found by.** An independent tester (a model).
