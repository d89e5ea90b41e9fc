# A script writes its nodes into a host file, and runs a model twice with that. Slurm takes n1 back in the first run.
# Rule (returning-nodes.md: "the ranks keep their number and their places for as long as spares were left"): each rank reads its own restart file. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
start_slurm 4
line="ferry run --bind-to none --spares 1 -n 3 --hand-back --hostfile hosts $MODEL"
echo "scontrol show hostnames >hosts; $line; $NEXT; $line" >script
submit --nodes=4
write_restarts 0 1 2
take_back n1
next_run
read_restarts 0 1 2
