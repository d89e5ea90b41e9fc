# Each rank keeps its restart file on its node's disk. Slurm takes n1 back, and later the step and its launcher are killed. The script runs `ferry recover`, and then the model again.
# Rule (returning-nodes.md: "the ranks keep their number and their places"): in the second run each rank reads its own file. In a control run the first run ends by itself.
. "$CASES/slurm.bash"
start_slurm 4
cat >script <<END
ferry run --bind-to none --spares 1 -n 3 --hand-back --wdir $PWD/disk $PWD/program $PWD/orders &
echo \$! >launcher
wait
until [ -z "\$(squeue -hs)" ]; do sleep 0.1; done
ferry recover --gone n1 >&2 || exit
rm orders/*; touch second
ferry run --bind-to none --spares 1 -n 3 --hand-back --wdir $PWD/disk $PWD/program $PWD/orders
END
salloc --quiet --nodes=4 sh script >"$OUT" 2>"$ERR" &
JOB=$!
for r in 0 1 2; do rank $r "echo 'tile $r' >restart"; done
set_state n1 DRAIN
await 40 grep -q 'handed n1 back' "$ERR" || fail "set-up: n1 was not handed back"
if control; then touch orders/stop; else kill -KILL "$(<launcher)"; scancel --signal=KILL 1.0; fi
await 60 test -e second || fail "set-up: the first run has not ended well: $(tail -1 "$ERR")"
for r in 0 1 2; do rank $r "echo rank $r reads \$(cat restart)"; done
touch orders/stop
finish
must_be_right "rank 0 reads tile 0" "rank 1 reads tile 1" "rank 2 reads tile 2"
