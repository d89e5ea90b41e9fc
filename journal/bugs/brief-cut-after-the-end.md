# A brief cut long after a detached job's end split its tree for good

**Symptom.** `ferry attach` exited with 125, and said that a healthy node was lost with its output.

**Cause.** Without a launcher, the root of an ended job searched for other nodes only for a limited time.

**Fix.** It searches for as long as some output is missing and its node is not known to be dead.

**Cost.** Probes, for as long as such output is kept.

**Test.** `control/brief-cut-after-the-end`.

**Found by.** An independent tester (a model).
