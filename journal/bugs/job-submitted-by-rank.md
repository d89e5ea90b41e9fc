# A job that a rank submitted ran with ferry's library

**Symptom.** A rank called `sbatch`. No node of the new job could be drained: "a process has entered its pid namespace from outside". A plain `mpirun` in it refused to run.

**Cause.** `sbatch` passes all variables on. So the script, the launcher and the agents had `LD_PRELOAD`, and the settings that tie MPI to ferry.

**Fix.** The launcher and the agent record in the rank's variables what they have added and replaced, and the id of the batch job. A process that has another id and lacks the rank's mounts starts itself again with all that undone. That is the script's shell.
To drop the library only in the `ferry` command would have left `mpirun` broken.

**Cost.** Ranks have `FERRY_ADDED_VARIABLES`, `FERRY_BATCH_JOB` and `FERRY_FORMER_*`. The limit of `--common-cpu` passes on to the new job.

**Test.** `sites/job-submitted-by-rank`, `sites/mpirun-in-job-submitted-by-rank`, `sites/submitted-job-has-users-variables`. The ids of PBS and LSF count too, untested.

**Found by.** An independent tester (a model).
