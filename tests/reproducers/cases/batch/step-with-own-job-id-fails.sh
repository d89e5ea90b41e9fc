# NO DRAIN: a script's second step names its own job, as in `srun --jobid $SLURM_JOB_ID`. After the split Slurm refuses the step, the script goes on, and the job ends with 0.
# Rule: all four tasks run, as under sbatch, which is the control run.
# Cause: check_line_of_stand_in() leaves every line with --jobid to Slurm, and judge_script() does not keep such a job whole.
. "$CASES/site.inc"
