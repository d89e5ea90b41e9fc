# `rejoin`, `replace`, `undrain --here` and Slurm's RESUME opened nodes that others had closed

**Symptom.** Ranks moved to a host that root had drained, or to a node whose command of a roll still ran. The reboot ended the job with 125.

**Cause.** Each of them sent a plain undrain, and a closed node did not know who had closed it.

**Fix.** Each lifts only its own of the node's [holds](../holds.md#holds). `rejoin` and `replace` lift none, and say why the node stays drained.

**Cost.** `ferry rejoin` no longer undrains a node in the boot in which it was drained.

**Test.** `operator/replace-opens-closed-host`, `operator/rejoin-opens-node-that-roll-holds`, `operator/undrain-here-opens-node-that-roll-holds`, `operator/slurm-resume-opens-node-that-roll-holds`.

**Found by.** An independent tester (a model).
