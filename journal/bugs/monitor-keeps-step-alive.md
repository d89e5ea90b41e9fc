# A monitor in the background keeps `ferry srun` from ending

**Symptom.** A wrapper starts `vmstat 5 >log &`, and then the model. `ferry srun` waits until the time limit, so the script never saves the result. srun with `proctrack/pgid` ends with its tasks.

**Cause.** As under `mpirun`, a rank lasts while any of its processes has its output open, here standard error.

**Fix.** Under [the launcher's rules](../launchers-rules.md), a rank of `ferry srun` waits only 5 s for its other processes if the site's `proctrack` would kill them.

**Cost.** None.

**Test.** `control/monitor-keeps-step-alive`.

**Found by.** An independent tester (a model).
