# `scontrol suspend` stops only a script's first node

**Symptom.** Under `ferry sbatch`, the tasks on the other nodes ran on.

**Cause.** Slurm suspends one allocation, and with it every process of ferry's that could have told the others.

**Fix.** A member that finds the first allocation suspended or stopped sends SIGSTOP to all members' steps, and SIGCONT once it runs again. The members' batch scripts go on, or nobody would end them if the job were cancelled meanwhile.

**Cost.** The other nodes follow some seconds later, and Slurm still counts them as running.

**Test.** `batch/suspended-job-runs-on`.

**Found by.** An independent tester (a model).
