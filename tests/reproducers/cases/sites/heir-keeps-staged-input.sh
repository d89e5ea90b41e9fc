# A script stages a first restart file and a marker on all its nodes, and runs a model three times. The first run replaces the restart file. The second removes the marker, and Slurm takes n1 back in it.
# Rule (returning-nodes.md: the spare "has got a gone node's local files"): in the third run each rank finds what it has left. In a control run Slurm takes nothing.
. "$CASES/slurm.bash"
start_slurm 3
cat >script <<END
srun sh -c 'cd $PWD/disk; echo day 0 >restart; touch spin-up'
for run in 1 2 3; do
  touch run.\$run
  ferry run --bind-to none --spares 1 -n 2 --hand-back --wdir $PWD/disk $PWD/program $PWD/orders || exit
  rm orders/*
done
END
next_run() {
  touch orders/stop
  await 40 test -e "run.$1" || fail "set-up: run $1 has not begun: $(tail -1 "$ERR")"
}
salloc --quiet --nodes=3 sh script >"$OUT" 2>"$ERR" &
JOB=$!
for r in 0 1; do rank $r 'echo day 9 >restart'; done
next_run 2
for r in 0 1; do rank $r 'test -e spin-up'; done
if ! control; then
  set_state n1 DRAIN
  await 40 grep -q 'handed n1 back' "$ERR" || fail "set-up: n1 was not handed back"
fi
for r in 0 1; do rank $r 'rm spin-up'; done
next_run 3
for r in 0 1; do rank $r "echo rank $r reads \$(cat restart) \$(ls spin-up 2>/dev/null)"; done
touch orders/stop
finish
must_be_right "rank 0 reads day 9" "rank 1 reads day 9"
