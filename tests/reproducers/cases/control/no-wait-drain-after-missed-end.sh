# A spare is cut off for a few seconds, in which the job ends. `ferry drain --no-wait` reaches it as it comes back.
# Rule: that command returns at once, with any status. In a control run the job ends afterwards.
. "$CASES/control.inc"
build idle.c
make_key
make_hosts 2
for i in 0 1; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11 --spares 1)
start -n 1 ./program
await 30 node_is 10.9.0.11 spare || fail "set-up: the spare is not in the job"
unplug 1
sleep 12 # Its connections break.
"$FERRY" drain 10.9.0.11 --no-wait >drain.txt 2>&1 &
drain=$!
sleep 0.5
control || finish
is_over $drain && fail "set-up: the drain did not wait for the spare: $(<drain.txt)"
plug_in 1
await 60 is_over $drain || fail "\`ferry drain --no-wait\` has not returned after 60 s"
control && finish
must_be_right "rank 0 "{begins,ends}
