# NO DRAIN: slurmctld does not answer for 25 s just as the job starts. `ferry sbatch` fails the job with 125 before the script's first line.
# Rule: the script runs, as under sbatch, which is the control run and has the same outage.
# Cause: get_nodes() in src/cli/keep.cpp gives up at the first squeue that fails. Later polls try again.
. "$CASES/site.inc"
