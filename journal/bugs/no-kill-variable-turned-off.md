# `SBATCH_NO_KILL` and `SALLOC_NO_KILL` were believed though the job lacked the option

**Symptom.** Without accounting, a drain under `SBATCH_NO_KILL=set sbatch --no-kill=off` said "may lose power". Slurm ended the job when the node went
down. So it did if `SALLOC_NO_KILL` was set only after the allocation had been made.

**Cause.** Slurm does not report the option. ferry read its own environment, and only `sacct` could overrule that.

**Fix.** Under `salloc`, ferry reads the command line and the environment of that process. Elsewhere a variable counts only if `sacct` shows the
command line, as [the script](no-kill-off-on-command-line.md) does. [A later fix](scheduler-may-end-job.md) checks that `sbatch` has had it.

**Cost.** At a site without accounting, `--assume-no-kill` is needed for every batch job, and wherever `salloc` is no ancestor of `ferry run`.

**Test.** `control/no-kill-variable-turned-off` and `control/no-kill-variable-set-late`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
