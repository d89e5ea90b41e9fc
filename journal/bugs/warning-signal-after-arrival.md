# A signal from Slurm reached a rank twice just after its move

**Symptom.** A signal went to every process of the job when the rank ran at its destination, and its old copy had yet to end. The rank counted two.

**Cause.** The source passes on what its copy has got, because a signal may have gone to that copy alone. The destination no longer saw which
signals the running rank took, so it could not leave out the repeat.

**Fix.** The rank's keeper blocks all signals, so it keeps each that goes to every process. The destination leaves out those that the keeper has
got since the rank began to run there.

One gap is open: Slurm does not signal all nodes at one instant. If it reaches the source before the move is over and the destination
afterwards, the rank gets two. A signal has no identity, so no fix can tell that from two signals. The keeper also notes each number
only once, so the second of two such signals in one move can come twice.

**Cost.** Two reads of the keeper's status, one of them in the freeze.

**Test.** `control/warning-signal-after-arrival` and `control/signal-to-old-pid-after-arrival`. `control/warning-signal-late-at-destination` is
expected to fail.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
