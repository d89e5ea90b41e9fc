# MUST NOT HARM: a daemon of root's keeps a log open in the user's directory on the first node. A moved rank appends to it.
# Rule: the drain is refused, or the log is rewritten in place, so that the daemon's later lines are in it.
AS_USER=1
. "$CASES/steps.bash"
as_root 'echo begins >log; chmod 666 log'
exec {daemon}> >(on_node 1 sh -c 'cat >>log')
rank true
move_on
rank 'echo rank >>log'
job_ends
echo daemon >&$daemon
sleep 1
[[ $(on_node 1 cat log | xargs) == "begins rank daemon" ]] || fail "exit 0, but the log has \"$(on_node 1 cat log)\" and belongs to $(on_node 1 stat -c %U log)"
must_not_harm
