# A script runs a model on three nodes, a smaller step on two, and the model again, all with one spare. Slurm takes n1 back during the smaller step.
# Rule (returning-nodes.md: "the ranks keep their number and their places for as long as spares were left"): each rank reads its own restart file. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
start_slurm 4
run="ferry run --bind-to none --spares 1 --hand-back"
echo "$run -n 3 $MODEL; $NEXT; $run -n 2 $MODEL; $NEXT; $run -n 3 $MODEL" >script
submit --nodes=4
write_restarts 0 1 2
next_run
rank 0 true
take_back n1
next_run
read_restarts 0 1 2
