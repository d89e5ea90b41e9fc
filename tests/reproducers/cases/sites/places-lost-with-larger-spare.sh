# An allocation on shared nodes has 2 CPUs on n1, and 4 on the others. Its script runs a model twice, and Slurm takes n1 back in the first run.
# Rule (returning-nodes.md: "the ranks keep their number and their places for as long as spares were left"): the first rank of each node reads its own restart file. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
SLURM_SETTINGS=SelectTypeParameters=CR_CPU start_slurm 4
salloc --quiet --no-shell --nodelist=n1 --ntasks=2 || fail "set-up: the other job did not start"
line="ferry run --bind-to none --spares 1 -n 10 --hand-back $MODEL"
echo "$line; $NEXT; $line" >script
submit --ntasks=14
write_restarts 0 4 6
take_back n1
next_run
read_restarts 0 4 6
