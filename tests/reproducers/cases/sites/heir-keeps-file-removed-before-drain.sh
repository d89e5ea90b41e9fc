# A script stages a marker on all its nodes, and runs a model twice. The first run removes the marker, and Slurm then takes n1 back.
# Rule (returning-nodes.md: the spare takes the gone node's place): no rank of the second run finds the marker. In a control run Slurm takes nothing.
. "$CASES/slurm.bash"
start_slurm 3
cat >script <<END
srun touch $PWD/disk/spin-up
for run in 1 2; do
  touch run.\$run
  ferry run --bind-to none --spares 1 -n 2 --hand-back --wdir $PWD/disk $PWD/program $PWD/orders || exit
  rm orders/*
done
END
salloc --quiet --nodes=3 sh script >"$OUT" 2>"$ERR" &
JOB=$!
for r in 0 1; do rank $r 'echo day 9 >restart; rm spin-up'; done
if ! control; then
  set_state n1 DRAIN
  await 40 grep -q 'handed n1 back' "$ERR" || fail "set-up: n1 was not handed back"
fi
touch orders/stop
await 40 test -e run.2 || fail "set-up: the second run has not begun: $(tail -1 "$ERR")"
for r in 0 1; do rank $r "echo rank $r reads \$(cat restart) \$(ls spin-up 2>/dev/null)"; done
touch orders/stop
finish
must_be_right "rank 0 reads day 9" "rank 1 reads day 9"
