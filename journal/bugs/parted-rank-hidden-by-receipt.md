# One holder's receipt hid the copy of a rank that had moved on

**Symptom.** With a `$FERRY_HOME` on each host and no launcher, two ranks left their node together, and one moved on alone. Its node lost power. The next job read that rank's old file with status 0.

**Cause.** Since 63319109 a holder names the ranks of a copy that it brings home. It named the rank that had left it too, so the first node closed its only entry.

**Fix.** The holder leaves out each rank for which its log has a later copy that is still owed.

**Cost.** None.

**Test.** `returns/parted-rank-hidden-by-receipt`.

**Found by.** An independent tester (a model).
