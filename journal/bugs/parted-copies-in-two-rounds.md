# Parted copies that came home in two rounds left the outdated version in place

**Symptom.** One rank's restart file stayed old, and ferry called the other's old duplicate the job's.

**Cause.** What the first copy had done was only in the memory of the first node's agent.

**Fix.** The node writes that history to its `$FERRY_HOME` before it gives the receipt, unless the copy has the whole group. If that disk fails, a later copy keeps both versions, as before.

**Cost.** A file for each root, until the record closes.

**Test.** `returns/parted-copies-in-two-rounds`.

**Found by.** An independent tester (a model).
