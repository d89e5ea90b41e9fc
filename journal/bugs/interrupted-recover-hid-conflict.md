# An interrupted `ferry recover` hid a conflict

**Symptom.** The agents finished the return alone. The repeated command exited 0, with a version under the real name that was not the job's.

**Cause.** The conflict was only in the holder's memory, and the store was removed.

**Fix.** If the command has gone by then, the store stays, and the next command meets the conflict again.

**Cost.** A command that is killed between the receipt and its own last line still hides it.

**Test.** `returns/interrupted-recover-hides-conflict`.

**Found by.** An independent tester (a model).
