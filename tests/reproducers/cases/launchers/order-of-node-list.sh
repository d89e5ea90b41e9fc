# NO DRAIN: `srun -w` names nodes in another order than the allocation's, as a list and as a file.
# Rule: ranks are numbered in the allocation's order.
. "$CASES/rules.bash"
start_slurm 3
printf 'n2\nn0\n' >nodes
srun_line -N3 -N 2 -n 2 -w n2,n1 ./where; expect 0 0@n1 1@n2
srun_line -N3 -N 2 -n 2 -w ./nodes ./where; expect 0 0@n0 1@n2
ok
