# The health command asks a second metadata service, after ||, if the first gives no answer. Both are on loopback. The second announces a spare's end.
# Rule: that spare is closed. In a control run only the second is asked.
. "$CASES/operator.bash"
need curl
for node in local{0,1,2}; do
  mkdir -p $node/computeMetadata/v1/instance
  printf FALSE >$node/computeMetadata/v1/instance/preempted
  printf NONE >$node/computeMetadata/v1/instance/maintenance-event
done
python3 -m http.server --bind 127.0.0.1 8000 &>/dev/null &
await 30 listens 127.0.0.1:8000 || fail "set-up: the service did not start"
check='ferry-health-reclaim gcp http://127.0.0.1:8000/$FERRY_NODE'
control || check="ferry-health-reclaim aws http://127.0.0.1:8000 || $check"
build ../control/idle.c
start -n 2 --health-period 1 --health-command "$check" ./program
printf TRUE >local2/computeMetadata/v1/instance/preempted
await 15 is_closed local2 || fail "15 s after its notice the node is still $(node_field local2 state)"
finish
must_be_right "${BOTH[@]}"
