# NO DRAIN. The file of --multi-prog is a pipe, and gives the number of tasks too.
# Rule: the job runs as with a plain file, which a control run gives to srun.
. "$CASES/launchers.bash"
start_slurm 2
printf '0 ./where\n1-3 ./where\n' >programs
file=/dev/fd/9
control && file=programs
IN_SCRIPT=(bash -c 'exec "$@" 9< <(cat programs)' -)
srun_line '--nodes=2 --exclusive' --multi-prog $file
must_be_right {0,1}@n0 {2,3}@n1
