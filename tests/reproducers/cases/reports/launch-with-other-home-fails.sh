# NO DRAIN: a script gives its model a HOME of its own, after an earlier step. Under `ferry sbatch` the model does not start.
# Rule: it ends with 0 and the right sum, as under sbatch, which is the control run.
# Cause: only a note in $FERRY_HOME says that the job has been split, and each launch finds that directory from its own HOME.
. "$CASES/../reports/site.bash"
start_site 2
cat >job <<'END'
#!/bin/bash
#SBATCH --nodes=2 --ntasks-per-node=2 --output=job.out
srun mkdir -p run
export HOME=$PWD/run
mpirun ./model
END
submit job
must_complete 40
must_print "4 ranks, sum 10"
ok
