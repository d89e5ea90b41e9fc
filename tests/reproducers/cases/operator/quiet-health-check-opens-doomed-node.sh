# The health command sends its output to a log. The metadata service, on loopback, announces a spare's end, and then stops answering.
# Rule: the spare stays closed, since its check has never passed again. In a control run the output is not sent to a log.
. "$CASES/operator.bash"
need curl
for node in local{0,1,2}; do
  mkdir -p $node/computeMetadata/v1/instance
  printf FALSE >$node/computeMetadata/v1/instance/preempted
  printf NONE >$node/computeMetadata/v1/instance/maintenance-event
done
python3 -m http.server --bind 127.0.0.1 8000 &>/dev/null &
service=$!
await 30 listens 127.0.0.1:8000 || fail "set-up: the service did not start"
check='ferry-health-reclaim gcp http://127.0.0.1:8000/$FERRY_NODE'
control || check+=' >>health.log'
build ../control/idle.c
start -n 2 --health-period 1 --health-command "$check" ./program
printf TERMINATE_ON_HOST_MAINTENANCE >local2/computeMetadata/v1/instance/maintenance-event
await 30 is_closed local2 || fail "set-up: the notice has not closed the node"
kill $service
await 68 node_is local2 spare && fail "the node with the notice is open again, though no check has been made since"
finish
must_be_right "${BOTH[@]}"
