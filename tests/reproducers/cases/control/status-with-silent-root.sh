# The root and the two nodes that have a copy of its table are paused, and `ferry status` asks another node.
# Rule: it calls no node lost that runs. A control run pauses nothing.
. "$CASES/control.inc"
build idle.c
NODES=(--local 8)
start -n 8 ./program
all_active() { [[ $(node_states | grep -o active | wc -l) == 8 ]]; }
await 30 all_active || fail "set-up: $(node_states)"
lowest=$(for i in 0 1 2; do node_field local$i pid; done)
control || kill -STOP $lowest
states=$(node_states)
kill -CONT $lowest
[[ $states == *"local3=active local4=active local5=active local6=active local7=active" ]] || fail "status said: $states"
finish
must_be_right "rank "{0..7}" "{begins,ends}
