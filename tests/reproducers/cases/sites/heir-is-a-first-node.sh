# A script runs a model twice, and each rank keeps its restart file on its node's disk. In the first run n2 is drained onto the spare, and opened again. Then Slurm takes n1 back, whose rank goes to n2.
# Rule (returning-nodes.md: "the ranks keep their number and their places"): in the second run each rank reads its own file. In a control run n2 is not drained.
. "$CASES/slurm.bash"
start_slurm 4
cat >script <<END
ferry run --bind-to none --spares 1 -n 3 --hand-back --wdir $PWD/disk $PWD/program $PWD/orders || exit
rm orders/*; touch second
ferry run --bind-to none --spares 1 -n 3 --hand-back --wdir $PWD/disk $PWD/program $PWD/orders
END
salloc --quiet --nodes=4 sh script >"$OUT" 2>"$ERR" &
JOB=$!
for r in 0 1 2; do rank $r "echo 'tile $r' >restart"; done
if ! control; then
  drain 2 && "$FERRY" undrain n2 >>"$DRAINS" 2>&1 || fail "set-up: the drain failed: $(drain_complaint)"
fi
set_state n1 DRAIN
await 40 grep -q 'handed n1 back' "$ERR" || fail "set-up: n1 was not handed back"
touch orders/stop
await 40 test -e second || fail "set-up: the first run has not ended well: $(tail -1 "$ERR")"
for r in 0 1 2; do rank $r "echo rank $r reads \$(cat restart || echo nothing)"; done
touch orders/stop
finish
must_be_right "rank 0 reads tile 0" "rank 1 reads tile 1" "rank 2 reads tile 2"
