# A monitor in the background keeps `ferry srun` from ending

**Symptom.** A wrapper starts `vmstat 5 >log &`, and then the model. `ferry srun` waits until the time limit, so the script never saves the result. srun with `proctrack/pgid` ends with its tasks.

**Cause.** As under `mpirun`, a rank lasts while any of its processes has its output open, here standard error.

**Fix.** None was tried. The agents would need the launcher's rules, and ending sooner can cut off a filter that still writes. Redirect both outputs of the monitor.

**Cost.** None.

**Test.** `control/monitor-keeps-step-alive` is expected to fail.

**Found by.** An independent tester (a model).
