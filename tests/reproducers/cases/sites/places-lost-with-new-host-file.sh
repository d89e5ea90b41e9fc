# A script stages input on all nodes, and writes its host file anew before each run of a model. Slurm takes n1 back in the first run. Other lines then choose among the nodes.
# Rule (returning-nodes.md: "the ranks keep their number and their places"): each rank reads its own restart file. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
start_slurm 4
printf 'rank 0=n1 slot=0\n' >ranks
cat >script <<END
ferry srun sh -c 'echo day 0 >disk/restart'
model() {
  eval "\$(ferry slurm-env)"
  scontrol show hostnames >hosts
  ferry run --bind-to none --spares 1 -n 3 --hand-back --hostfile hosts $MODEL
}
model; $NEXT; model
ferry srun -x n0 -n 2 sh -c 'echo task \$SLURM_PROCID: \$(cat disk/restart)'
ferry srun -w n1 -n 1 sh -c 'echo listed: \$(cat disk/restart)'
ferry run --bind-to none --rankfile ranks sh -c 'echo placed: \$(cat disk/restart)'
END
submit --nodes=4
write_restarts 0 1 2
take_back n1
next_run
for r in 0 1 2; do rank $r "echo rank $r: \$(cat restart)"; done
touch orders/stop
finish
must_be_right "rank 0: part 0" "rank 1: part 1" "rank 2: part 2" "task 0: part 1" "task 1: part 2" "listed: part 1" "placed: part 1"
