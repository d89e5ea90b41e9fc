# With --late-signal, a node gets its notice while its mount of a file server hangs. The rank has a file open there, and runs on.
# The node is empty by its deadline, or each rank has had the signal by then.
# Cause: Moves::find_standing() takes any transfer for progress, also one that hangs in its preparation.
# Control: nothing hangs.
. "$HERE/cases/control/control.inc"
build counter.c
mkdir data source-view
echo input >data/input
serve data source-view
set_up_node() { (($1 != 1)) || mount --bind source-view data; }
start_own_nodes
start -n 2 --late-signal USR1 sh -c 'exec 9<data/input ./program 20'
control || kill -STOP $SERVER
"$FERRY" drain 127.0.0.11 --deadline 15 >>"$DRAINS" 2>&1 &
is_safe() { [[ -e saved || $(status ranks 1 node) != 127.0.0.11* ]]; }
await 15 is_safe
in_time=$?
kill -CONT $SERVER
((in_time == 0)) || fail "at the deadline rank 1 is on its node, and no rank has had the signal: $(tail -1 "$ERR")"
ok
