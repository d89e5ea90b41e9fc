# MUST NOT HARM: a rank waits for a file server for 22 s within mmap, and its node is drained.
# Rule: "A drain may be refused; it never ends the job". A control run has the outage too, and does not drain.
. "$CASES/control.inc"
build
mkdir disk view
serve disk view
start -n 2 --node-timeout 10 ./program
kill -STOP $SERVER
touch remap
sleep 2
drain 1 --timeout 5 &
order=$!
sleep 20
kill -CONT $SERVER
wait $order
DRAIN_STATUS=$?
finish
must_not_harm "${BOTH[@]}"
