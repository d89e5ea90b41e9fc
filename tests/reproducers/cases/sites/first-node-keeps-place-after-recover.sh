# A model has no spare, so n1's rank moves in beside n2's when Slurm takes n1 back. The job is killed, and the script runs `ferry recover` and a step on n2.
# Rule (later-jobs.md): n2 keeps its place and its restart file. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
start_slurm 3
cat >script <<END
ferry run --bind-to none -n 3 --map-by node --hand-back $MODEL &
echo \$! >launcher
wait
until [ -z "\$(squeue -hs)" ]; do sleep 0.1; done
$(control || echo 'ferry recover --gone n1 >&2')
ferry srun -N 1 -n 1 -w n2 cat disk/restart
END
submit --nodes=3 --ntasks-per-node=2
write_restarts 0 1 2
if control; then
  touch orders/stop
else
  "$FERRY" move 1 --to n2 >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
  take_back n1
  kill -KILL "$(<launcher)"
  scancel --signal=KILL 1.0
fi
finish
grep -q '^spare n2' "$FERRY_HOME"/returns/*.places && fail "n2 has lost its place"
must_be_right "part 2"
