# NO DRAIN: a job succeeds while its launcher's reader pauses, and that launcher is killed. Later a spare is cut off for less than the node timeout.
# Rule: attach prints the rest of the output, and exits 0. A control run has no cut.
. "$CASES/control.inc"
make_key
make_hosts 4
for i in 0 1 2 3; do start_agent_on $i; done
mkfifo unread
sleep 1000 <unread &
"$FERRY" run --bind-to none --launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12,10.9.0.13 --spares 3 \
  --node-timeout 15 -n 1 sh -c 'seq 20000; touch ready' >unread 2>>"$DRAINS" &
JOB=$!
await 20 test -e ready || fail "set-up: the job did not get to its end"
sleep 3
job_runs || fail "set-up: the launcher has printed everything"
kill -KILL "$JOB"
sleep 22
control || unplug 3
sleep 11
plug_in 3
sleep 15
timeout 30 "$FERRY" attach >"$OUT" 2>"$ERR" || fail "attach exited with $?: $(complaint)"
[[ $(tail -1 "$OUT") == 20000 ]] || fail "exit 0, but the last line is \"$(tail -1 "$OUT")\""
ok
