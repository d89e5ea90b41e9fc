# NO DRAIN: a rank submits a job that works on its output, and that uses mpirun and no ferry. sbatch passes the rank's variables on.
# Rule: that job runs, as it does if Slurm's srun has started the rank. That is the control run.
. "$CASES/chain.bash"
start_slurm 1
touch orders/stop
printf '#!/bin/sh\n%s\n' "mpirun.openmpi --allow-run-as-root --bind-to none $PWD/program $PWD/orders; echo \$? >status" >script
launcher=(ferry srun)
! control || launcher=(srun)
salloc --quiet --ntasks=2 "${launcher[@]}" -n 1 sbatch --quiet --ntasks=2 --output="$ERR" script || fail "set-up: the first job has failed"
await 60 test -s status || fail "the second job has not ended"
[[ $(<status) == 0 ]] || fail "mpirun exited with $(<status): $(complaint)"
ok
