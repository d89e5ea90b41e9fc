# A step waited for ever for a monitor, or for a run that had been killed

**Symptom.** After a preemption, a script hung in its next step if it ended a background monitor only after that step, or had ended a run with `kill -9`.

**Cause.** A step waited for the end of every run that had a copy of its node's files. A monitor's copy has nothing new once the model has delivered the same files. And ferry's ranks outlive their launcher, which those of `srun` do not.

**Fix.** The launch has the machine compare each such copy with what has been delivered, by the rules of the delivery itself. If none has anything new, the step begins. The comparison is repeated at the step's end, and a change meanwhile cancels the job, since the step could not see it. The monitor's own delivery now counts as a clash with a running step only in the names that it still has to deliver. Each stand-in has a small process that stops the run if the stand-in is killed. The first attempt stopped such a run only when a step waited for it, so elsewhere its ranks ran on, and held the job's end up for 30 s.

**Cost.** Three more short steps for each launch beside such a run. A monitor that writes a local file still holds the step, and so does one that has moved alone (`batch/lone-monitor-hangs-script`). Both need a delivery from a copy that is in use, which the return of files cannot do.

**Test.** `tests/system/test_sbatch_side_steps.py`, `batch/background-monitor-hangs-script` and `batch/step-after-killed-run-waits`.

**Found by.** An independent tester (a model).
