# A job with --keep-output 5 has succeeded, and its launcher's reader is slow. The drained and reopened first node, a spare, loses its agent.
# Rule: a launcher that is attached all the time prints everything, and exits 0. In a control run that agent lives.
. "$CASES/control.inc"
mkfifo slow
{ await 60 test -e resume; wc -l; } <slow >"$OUT" &
reader=$!
"$FERRY" run --bind-to none --local 2 --spares 1 --keep-output 5 -n 1 \
  sh -c 'touch ready; until [ -e stop ]; do sleep 0.1; done; seq 20000' >slow 2>"$ERR" &
JOB=$!
await 20 test -e ready || fail "set-up: the job did not start"
{ "$FERRY" drain local0 && "$FERRY" undrain local0; } >>"$DRAINS" 2>&1 || fail "set-up: the drain failed"
sleep 2
agent=$(node_field local0 pid)
touch stop
sleep 8
control || kill -KILL "$agent"
sleep 8
touch resume
wait "$JOB"
JOB_STATUS=$?
wait $reader
must_be_right 20000
