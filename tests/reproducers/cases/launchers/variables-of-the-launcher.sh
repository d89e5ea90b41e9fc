# NO DRAIN: a wrapper reads the rarer variables that its launcher sets.
# Rule: they have the launcher's values.
. "$CASES/rules.bash"
use openmpi5
line -n 1 sh -c 'echo "$OMPI_WORLD_SIZE/$OMPI_WORLD_LOCAL_SIZE/$OMPI_NUM_APP_CTX/$OMPI_APP_CTX_NUM_PROCS/$OMPI_FIRST_RANKS"' : -n 2 true
expect 0 "3/3/2/1 2/0 0"
use mpich
line -hosts "$(hostname)" -n 1 sh -c 'echo $PMI_HOSTNAME'
expect 0 "$(hostname)"
unset USED
start_slurm 1
srun_line -N1 -n 1 sh -c 'echo $((SLURM_TASK_PID - $$))'
expect 0 0
ok
