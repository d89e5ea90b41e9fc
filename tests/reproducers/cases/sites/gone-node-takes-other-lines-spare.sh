# A script runs one model on n[0-2] and another on n[3-4], each with a spare. Slurm takes n3 back from the second. Then the first model runs again.
# Rule (returning-nodes.md: "the ranks keep their number and their places for as long as spares were left"): each of its ranks reads its own restart file. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
start_slurm 5
ocean="ferry run --bind-to none --spares 1 -n 4 --hand-back --host n0:2,n1:2,n2:2 $MODEL"
waves="ferry run --bind-to none --spares 1 -n 1 --hand-back --host n3,n4 $MODEL"
echo "$ocean; $NEXT; $waves; $NEXT; $ocean" >script
submit --nodes=5 --ntasks-per-node=2
write_restarts 1 3
next_run
rank 0 true
take_back n3
next_run
read_restarts 1 3
