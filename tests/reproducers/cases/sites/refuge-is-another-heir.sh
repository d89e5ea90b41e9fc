# A job has two spares. n1 is handed back, and n2 is drained and fails. n1 returns in a second allocation, and takes its rank back.
# Rule (returning-nodes.md: "the ranks keep their number and their places for as long as spares were left"): in the next run each rank reads its own restart file. In a control run n1 takes no rank.
. "$CASES/chain.bash"
start_slurm 5
line="ferry run --bind-to none --spares 2 -n 3 --hand-back --rejoin auto $MODEL"
echo "$line; $NEXT; $line" >script
submit --nodes=5 --time=60
write_restarts 0 1 2
CONTROL=0 take_back n1
"$FERRY" drain n2 >>"$DRAINS" 2>&1 || fail "set-up: the drain failed: $(drain_complaint)"
set_state n2 DOWN
set_state n1 RESUME
await 40 node_is n1 spare || fail "set-up: n1 did not return"
control || "$FERRY" move 1 --to n1 >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
next_run
read_restarts 0 1 2
