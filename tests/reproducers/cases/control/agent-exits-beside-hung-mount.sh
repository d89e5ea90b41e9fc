# MUST MOVE: the first spare's mount hangs, and is still hung when the job has ended and that spare's agent is told to quit.
# Rule: the drain names the path, and the agent exits within 20 s. A control run hangs nothing.
. "$CASES/control.inc"
build open-file.c
mkdir data spare-view
echo input >data/input
serve data spare-view
set_up_node() { (($1 != 2)) || { mount --bind spare-view data; echo $$ >spare.pid; }; }
start_own_nodes
start -n 2 ./program
control || kill -STOP $SERVER
drain 1 --timeout 60
finish
control || grep -qr "$PWD/data.* has not answered" "$FERRY_HOME/logs" || fail "no reason names the path: $(drain_complaint)"
kill -TERM "$(<spare.pid)"
await 20 is_over "$(<spare.pid)" || fail "the agent has not exited"
kill -CONT $SERVER
must_move "${BOTH[@]}"
