# `--late-signal` did not come for ranks that could not leave, and came twice for a repeated drain

**Symptom.** A node with a rank that could not move lost power, and no rank had been told to write its restart file. A drain that was given again sent a second signal.

**Cause.** The signal belonged to one drain, and only an estimate of a copy could raise it. A refused drain has no copy, and has ended long before the deadline.

**Fix.** `Lateness` belongs to the node. The node is late once it has been held up for as long as is left, and time without any drain counts four times. We first thought of a fixed half of the notice. Then one failed attempt in the second half would have signalled a job whose node could be saved. The first version also counted every attempt as a way out. Under `make shake` each refused inspection took 3 s, and the signal never came. The second still trusted the first attempt, and a tester (a model) hung that on a file server. An attempt now counts only once it is prepared.

**Cost.** A node that finds room after that time, or whose move takes half of the notice to prepare, has had a needless signal. A node that waits for a borrowed machine signals only about 5 s before its deadline.

**Test.** `LatenessTest`, `dying/hung-mount-gets-no-late-signal`, `dying/unmovable-rank-gets-no-late-signal` and `dying/repeated-drain-repeats-late-signal`.

**Found by.** An independent tester (a model).
