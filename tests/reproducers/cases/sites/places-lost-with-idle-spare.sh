# A script runs a model three times, and each rank keeps its restart file on its node's disk. Slurm takes n1 back in the first run. In the second, the spare that nobody has used fails.
# Rule (returning-nodes.md: "the ranks keep their number and their places"): in the third run each rank reads its own file. In a control run the spare stays up.
. "$CASES/slurm.bash"
start_slurm 5
cat >script <<END
for run in 1 2 3; do
  touch run.\$run
  ferry run --bind-to none --spares 2 -n 3 --hand-back --wdir $PWD/disk $PWD/program $PWD/orders || exit
  rm orders/*
done
END
next_run() {
  touch orders/stop
  await 40 test -e "run.$1" || fail "set-up: run $1 has not begun: $(tail -1 "$ERR")"
}
salloc --quiet --nodes=5 sh script >"$OUT" 2>"$ERR" &
JOB=$!
for r in 0 1 2; do rank $r "echo 'tile $r' >restart"; done
set_state n1 DRAIN
await 40 grep -q 'handed n1 back' "$ERR" || fail "set-up: n1 was not handed back"
[[ $(status ranks 1 node) == n3 ]] && unused=4 || unused=3
next_run 2
for r in 0 1 2; do rank $r "grep -q 'tile $r' restart"; done
control || set_state n$unused DOWN
next_run 3
for r in 0 1 2; do rank $r "echo rank $r reads \$(cat restart)"; done
touch orders/stop
finish
must_be_right "rank 0 reads tile 0" "rank 1 reads tile 1" "rank 2 reads tile 2"
