# NO DRAIN: a script makes a local directory and enters it, and then makes it on the other nodes with srun. Slurm starts those tasks in /tmp, but ferry fails the step with 125.
# Rule: it completes, as under sbatch, which is the control run.
# Cause: a rank that cannot enter the launch's directory does not start, under srun's rules too.
. "$CASES/site.inc"
