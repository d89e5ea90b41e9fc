# A script runs a model twice, and each rank keeps its restart file on its node's disk. In the first run n1 is drained and switched off. Slurm sets it DOWN only after that run has ended.
# Rule (returning-nodes.md: "the ranks keep their number and their places"): in the second run each rank reads its own file. In a control run n1 is DOWN before the first run ends.
. "$CASES/slurm.bash"
start_slurm 4
cat >script <<END
ferry run --bind-to none --spares 1 -n 3 --wdir $PWD/disk $PWD/program $PWD/orders || exit
rm orders/*; touch between
until [ -e second ]; do sleep 0.1; done
ferry run --bind-to none --spares 1 -n 3 --wdir $PWD/disk $PWD/program $PWD/orders
END
salloc --quiet --nodes=4 sh script >"$OUT" 2>"$ERR" &
JOB=$!
for r in 0 1 2; do rank $r "echo 'tile $r' >restart"; done
"$FERRY" drain n1 >>"$DRAINS" 2>&1 || fail "set-up: the drain failed: $(drain_complaint)"
power_off 1
control && set_state n1 DOWN
touch orders/stop
await 60 test -e between || fail "set-up: the first run has not ended well: $(tail -1 "$ERR")"
set_state n1 DOWN
touch second
for r in 0 1 2; do rank $r "echo rank $r reads \$(cat restart)"; done
touch orders/stop
finish
must_be_right "rank 0 reads tile 0" "rank 1 reads tile 1" "rank 2 reads tile 2"
