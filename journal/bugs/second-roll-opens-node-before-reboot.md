# A second roll dropped the first one's `--reboot`

**Symptom.** A roll with `--grace 0` opened a node that awaited another roll's reboot, which then ended the job.

**Cause.** It judged that step by its own settings.

**Fix.** A step keeps the grace of the run that started it, and the stricter counts.

**Cost.** To drop a mistaken `--reboot`, undrain the node first.

**Test.** `operator/second-roll-opens-node-before-reboot`.

**Found by.** An independent tester (a model).
