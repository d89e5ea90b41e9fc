# A job that shrinks before its script begins breaks unchanged scripts

**Symptom.** With no fault at all, these failed under `ferry sbatch` and ran under `sbatch`: `module load openmpi` or `#!/bin/bash -l` ("An ORTE daemon has unexpectedly failed"), `srun --output %t`, and `srun --mpi=none`. With status 0, `sbcast` left old input on the other nodes, a task farm used one node, and a driver that asks `squeue` for its size ran on one. With `--script-partition`, the MPI's own `mpirun` ran the model on the service node.

**Cause.** The job gave up all nodes but one before the script's first line, and ferry relied on the order of `PATH` to get every launch.

**Fix.** The job stays whole until ferry's first launch, and then splits only if `plan_split()` finds no reason against that. In bash the stand-ins stay first on `PATH`. A step of Slurm's own keeps the job whole, or cancels it if the split came first. `sbcast` has a stand-in, and steps side by side claim CPUs on all nodes. [The decision](../the-late-split.md) has the options.

**Cost.** A preemption before the first launch ends the job, as under `sbatch`. `sacct` still shows `RESIZING` for a job that was split.

**Tests.** `tests/system/test_sbatch_launchers.py`, `SplitPlan.*`, `reports/script-loads-mpi-module`, `reports/task-farm-uses-one-node`, `reports/step-with-file-for-each-task`, `reports/script-asks-squeue-for-its-size`, `reports/accounting-of-whole-job`, `batch/sbcast-leaves-old-input`, `batch/mpi-none-step-stays-on-first-node`, and the two cases `user/module-load-*`.

**Found by.** Three independent testers (models).
