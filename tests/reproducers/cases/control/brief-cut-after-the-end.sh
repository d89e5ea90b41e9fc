# NO DRAIN: a detached job has succeeded. Some time later one node is cut off for less than the node timeout. Later still, somebody attaches.
# Rule: attach prints all output, and exits 0. A control run has no cut. The waits are in proportion to the node timeout.
. "$CASES/control.inc"
make_key
make_hosts 3
for i in 0 1 2; do start_agent_on $i; done
"$FERRY" run --detach --bind-to none --launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12 \
  --node-timeout 15 -n 3 sh -c 'sleep 1; echo result' 2>>"$ERR" || fail "set-up: the job did not start"
sleep 50
control || unplug 2
sleep 13
plug_in 2
sleep 20
timeout 30 "$FERRY" attach >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right result result result
