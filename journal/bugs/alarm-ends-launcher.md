# SIGALRM and SIGXCPU end the launcher

**Symptom.** A script warned its program through the launcher. The launcher died with 142 or 152, the ranks got no warning, and the script went on beside them.

**Cause.** The launcher passed on only SIGUSR1 and SIGUSR2. Open MPI's passes on these two as well, and MPICH's SIGALRM.

**Fix.** They are treated like SIGUSR1. SIGQUIT, which Hydra passes on, still ends only the launcher.

**Cost.** A rank without a handler now dies of these signals, as under `mpirun`.

**Test.** `control/alarm-ends-launcher`.

**Found by.** An independent tester (a model).
