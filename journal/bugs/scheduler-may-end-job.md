# "May lose power" was said although the scheduler might end the job

**Symptom.** With `SBATCH_NO_KILL` set only in the script, Slurm ended the job when the drained node went down. Under other schedulers ferry said it without knowing.

**Cause.** ferry read its own environment, and asked nothing outside Slurm.

**Fix.** It reads the environment with which the script's shell was started. After `exec` that is gone, and the variable does not count. Under other schedulers every node must stay on.

**Cost.** Those jobs need `--assume-no-kill` for a drain to exit 0.

**Test.** `control/no-kill-variable-set-in-script`, `control/drain-under-other-scheduler`.

**Found by.** It was among the project's known issues.
