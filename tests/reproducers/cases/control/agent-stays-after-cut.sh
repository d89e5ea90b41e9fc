# NO DRAIN: a node whose agent ssh has started is cut off, so the attached job ends with 125. The node comes back.
# Rule: its agent is gone within 55 s. In a control run the job is stopped with no cut.
. "$CASES/launchers.bash"
start_ssh_hosts 3
NODES=(--host n0,n1,n2)
start --node-timeout 5 -n 3 sh -c 'touch ready; while sleep 0.5; do echo step; done'
sleep 1
agent=$(node_field n2 pid)
if control; then "$FERRY" stop; else unplug 2; fi
wait "$JOB"
sleep 3
plug_in 2
await 55 is_over "$agent" || fail "the agent of n2 still runs"
ok
