# MUST MOVE: As first-allocation-ends-before-job, and the files take 3 s to come home, in which `ferry watch` sees the job's end.
# Rule: the job ends with 0, its first node has the result, and no allocation is left. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
start_slurm 2
mkdir holds
echo "FERRY_HOLD_POINTS=$PWD/holds ferry run --bind-to none --spares 1 -n 1 --hand-back --rejoin auto $MODEL" >script
submit --nodes=2 --time=60
rank 0 'echo "day 1" >result'
if ! control; then
  take_back n1
  set_state n1 RESUME
  await 40 node_is n1 spare || fail "set-up: n1 did not return"
  "$FERRY" move 0 --to n1 >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
  scancel 1
  await 40 eval '[[ -z $(squeue -hj 1 2>/dev/null) ]]' || fail "set-up: the first allocation has not ended"
  await 40 grep -q 'asked Slurm for n0 again' "$ERR" &&
    await 40 eval '"$FERRY" undrain n0 >>"$DRAINS" 2>&1; node_is n0 spare' || fail "set-up: n0 did not return"
fi
rank 0 'echo "day 9" >result'
control || touch holds/home.staged
touch orders/stop
if ! control; then
  await 40 test -e holds/home.staged.held || fail "the files have not reached n0: $(tail -1 "$ERR")"
  sleep 3
  rm holds/home.staged.held
fi
finish
check_job
[[ $(cat "$(disk_of 0)/result") == "day 9" ]] || fail "status 0, and the first node has an old result"
await 20 eval '[[ -z $(squeue -h) ]]' || fail "an allocation outlasts the job: $(squeue -h)"
ok
