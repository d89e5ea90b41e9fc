# SIGTERM to the launcher killed a checkpoint that Hydra would have waited for

**Symptom.** A script sent SIGTERM to `mpiexec`, so that its MPICH program would save its state. ferry killed the ranks 2 s later. SIGINT reached them as SIGTERM.

**Cause.** ferry followed Open MPI's `mpirun` whichever launcher it stood in for.

**Fix.** Under Hydra's rules, `ferry run` passes the first SIGINT or SIGTERM on and waits. A second one stops the job. So does the first if some rank is out of touch, or if the job has not confirmed it in 10 s.
Slurm signals the launcher and the ranks alike, so an agent that has just had Slurm's SIGTERM does not pass on the launcher's.

**Cost.** A program that catches the signal and never ends needs a second one, as under Hydra. `ferry attach` does not know the job's rules, and still stops it.

**Test.** `mpi/sigterm-cuts-checkpoint`, `control/hydra-passes-signals-once`.

**Found by.** An independent tester (a model).
