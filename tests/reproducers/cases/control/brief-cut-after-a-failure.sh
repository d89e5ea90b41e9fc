# NO DRAIN: a detached job has failed. Some time later the failed rank's node is cut off for less than the node timeout.
# Rule: attach prints that rank's last words. A control run has no cut. The wait is in proportion to the node timeout.
. "$CASES/control.inc"
make_key
make_hosts 3
for i in 0 1 2; do start_agent_on $i; done
"$FERRY" run --detach --bind-to none --launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12 \
  --node-timeout 15 -n 3 sh -c 'sleep 1; [ $FERRY_RANK = 2 ] || sleep 1000; echo diagnosis; exit 3' 2>>"$ERR" ||
  fail "set-up: the job did not start"
sleep 50
control || unplug 2
sleep 13
plug_in 2
sleep 20
timeout 30 "$FERRY" attach >"$OUT" 2>"$ERR"
code=$?
[[ $(<"$OUT") == diagnosis && $code == 3 ]] || fail "attach exited with $code, printed \"$(<"$OUT")\" and said \"$(<"$ERR")\""
ok
