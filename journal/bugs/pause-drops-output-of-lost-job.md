# A pause of the root dropped the output of a job that had lost a node

**Symptom.** The root's agent was paused for 4 s, some time after such a detached job had stopped. All nodes dropped their output and the status.

**Cause.** A root that had slept, and whose missing nodes were all dead, concluded that it had slept through the dismissal.

**Fix.** It concludes that only if it misses at least as many hosts as it has. If it has output, it must also have lost the launcher and learnt of the end after that sleep.

**Cost.** A node that sleeps through the `ferry stop` of a detached job keeps its output until `ferry attach` or `--keep-output`.

**Test.** `control/pause-drops-output-of-lost-job`.

**Found by.** An independent tester (a model).
