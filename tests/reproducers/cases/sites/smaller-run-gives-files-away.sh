# A script runs a model on three nodes, a smaller step on two, and the model again, all with one spare. Slurm takes n2 back during the smaller step, which has no rank there.
# Rule (returning-nodes.md: "the ranks keep their number and their places for as long as spares were left"): each rank reads its own restart file. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
start_slurm 4
run="ferry run --bind-to none --spares 1 --hand-back"
echo "$run -n 3 $MODEL; $NEXT; $run -n 2 $MODEL; $NEXT; $run -n 3 $MODEL" >script
submit --nodes=4
write_restarts 0 1 2
next_run
rank 0 true
# ferry may keep the node.
control || { set_state n2 DRAIN; await 20 grep -q 'handed n2 back' "$ERR"; }
next_run
read_restarts 0 1 2
