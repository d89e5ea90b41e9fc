# A result is owed to a spare's read-only disk

**Symptom.** The first spare's disk is remounted read-only during the job. After two moves the job ends with 125, and its result is stuck.

**Cause.** That disk counted as a root of the spare, and displaced the root that the spare had passed over.

**Fix.** A passed-over root that is still read-only is no root of the spare.

**Cost.** None.

**Test.** `returns/spares-disk-made-read-only`.

**Found by.** An independent tester (a model).
