# NO DRAIN. A line of srun has a time limit, and then --time=UNLIMITED, as when a wrapper gives the first.
# Rule: the last counts, as under srun, which a control run uses.
. "$CASES/launchers.bash"
start_slurm 1
srun_line --nodes=1 --time=0:02 --time=UNLIMITED -n 1 sh -c 'sleep 4; exec ./where'
must_be_right 0@n0
