# The launcher's host "may lose power", and its shutdown stopped the job

**Symptom.** Under ssh, `ferry run` was on the first node. That was drained with status 0 and shut down, and the SIGTERM to the launcher stopped the
job. So it went with a node that ran `ferry attach`, or the `srun` of a `ferry undrain`.

**Cause.** Only under Slurm was any node marked as needed, and only for the processes of the launch.

**Fix.** The launcher marks each node that has one of its host's addresses, or its name. If all nodes have, they are stand-ins, and none is
marked. `ferry undrain` refuses to start `srun` on another node that may lose power. `ferry attach` on a drained node leaves at
SIGTERM, and the job goes on.

**Cost.** The drain of the launcher's host exits 1 without `--stay-on`, even after `--detach`. The job's spec and the contact file have one more
field.

**Test.** `control/drain-of-launchers-host`, `control/undrain-leaves-srun-on-its-host`, `control/attach-on-drained-node`.

**Found by.** The reviews of 0432b01.
