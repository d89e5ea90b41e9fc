# Job b has lost its launcher, and the user runs `ferry attach` for it on a node of job a. That node is drained and shut down, which sends SIGTERM to its processes.
# Rule (draining.md): a drain exits 0 only if the shutdown stops none of the user's jobs. In a control run `ferry attach` runs on the login host.
AS_USER=0
. "$CASES/site.bash"
make_site 4
for node in $N0 $N2; do on $node 'mkdir run'; done
mkdir "$TOP/orders-a"
HOSTS=$N0,$N1 ORDERS=$TOP/orders-a start_job --job a -n 1 --spares 1 --rejoin manual
ORDERS=$TOP/orders-a rank 0 true
HOSTS=$N2,$N3 start_job --job b -n 1 --spares 1
rank 0 true
kill -KILL $JOB
if control; then ferry attach --job b; else inside $N0 "${AS[@]}" "$FERRY" attach --job b; fi >>"$OUT" 2>>"$ERR" &
JOB=$!
rank 0 'echo attached'
await 30 grep -q attached "$OUT" || fail "set-up: attach prints nothing: $(complaint)"
ferry drain --job a $N0 >>"$DRAINS" 2>&1 && inside $N0 unshare --mount sh -c 'mount -t tmpfs run /run; "$0" drain --here' "$FERRY" >>"$DRAINS" 2>&1 ||
  { ! control && grep -q 'must stay on' "$DRAINS" && ok; fail "set-up: the drain failed: $(drain_complaint)"; }
signal_nodes TERM $N0
await 10 is_idle $N0
switch_off $N0
ferry status --job b >/dev/null || fail "the drain said \"$(grep -m1 'lose power' "$DRAINS")\", and the shutdown ended job b: $(tail -1 "$ERR")"
ok
