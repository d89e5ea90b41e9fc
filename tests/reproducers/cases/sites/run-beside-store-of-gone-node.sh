# Each rank keeps its restart file on its node's disk. Slurm takes n1 back, and later the step and its launcher are killed. The script tries the model again, without `ferry recover`.
# Rule (store-records.md, "Later jobs"): the second run is refused with 125, or each rank reads its own file. In a control run n1 is only drained, and stays in the allocation.
. "$CASES/slurm.bash"
start_slurm 3
cat >script <<END
ferry run --bind-to none --spares 1 -n 2 --hand-back --wdir $PWD/disk $PWD/program $PWD/orders &
echo \$! >launcher
wait
until [ -z "\$(squeue -hs)" ]; do sleep 0.1; done
ferry run --bind-to none --spares 1 -n 2 --wdir $PWD/disk sh -c 'cat restart || echo cold start'
END
salloc --quiet --nodes=3 sh script >"$OUT" 2>"$ERR" &
JOB=$!
for r in 0 1; do rank $r "echo 'tile $r' >restart"; done
if control; then
  "$FERRY" drain n1 >>"$DRAINS" 2>&1 || fail "set-up: the drain failed: $(drain_complaint)"
else
  set_state n1 DRAIN
  await 40 grep -q 'handed n1 back' "$ERR" || fail "set-up: n1 was not handed back"
fi
kill -KILL "$(<launcher)"
scancel --signal=KILL 1.0
finish
((JOB_STATUS == 125)) && grep -q 'ferry recover' "$ERR" && ok
must_be_right "tile 0" "tile 1"
