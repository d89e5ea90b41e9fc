# NO DRAIN: after its first launch, a script gives a step an output file named with %J. `ferry sbatch` cancels the job.
# Rule: it ends with 0 and the right sum, as under sbatch, which is the control run.
# Cause: ferry lacks %J and %s, and find_need_after_launch() in src/cli/keep/split_plan.cpp looks only for %t, %n and %N.
. "$CASES/../reports/site.bash"
start_site 2
cat >job <<'END'
#!/bin/bash
#SBATCH --nodes=2 --ntasks-per-node=2 --output=job.out
srun mkdir -p logs
srun --output=logs/%J ./model
cat logs/*
END
submit job
must_complete 40
must_print "4 ranks, sum 10"
ok
