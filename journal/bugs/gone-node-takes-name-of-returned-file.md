# A gone node's file took the name of the holder's own output

**Symptom.** After a roll, `ferry recover --gone` exited 0 and gave the holder's restart file another rank's contents.

**Cause.** What had come home to the holder was known only in its agent's memory. A new agent took those files for another job's outdated copies.

**Fix.** A first node that holds another's store notes that output among the job's records.

**Cost.** One more synced file on such a node.

**Test.** `returns/gone-node-takes-name-of-returned-file`.

**Found by.** An independent tester (a model).
