# A job of ferry 0.2.0 dies with its launcher in a loss of power, and its nodes' standing agents start again. ferry is upgraded, and the job starts under the same name on another node.
# Rule: only a job that runs keeps its name. In a control run both releases are this one.
. "$CASES/upgrade.bash"
make_site 3
(umask 077; od -An -N32 -tx1 /dev/urandom | tr -d ' \n' >"$SCRATCH/key")
start_agents() {
  for node in $N0 $N1; do
    inside $node env FERRY_HOME="$SCRATCH/home-$node" "$FERRY" agent --listen $node:7600 --key "$SCRATCH/key" &
    await 10 inside $node sh -c 'ss -Hltn | grep -q :7600' || fail "set-up: no agent on $node"
  done
}
start_agents
ferry run --bind-to none --job ocean --launcher none --key "$SCRATCH/key" --host $N0,$N1 --spares 1 -n 1 "$TOP/program" "$ORDERS" 2>>"$ERR" &
JOB=$!
rank 0 true
sleep 2
kill -KILL $(pgrep -P $JOB) $JOB
kill_nodes $N0 $N1
start_agents
upgrade
said=$(ferry run --job ocean --launcher ssh --ssh "$SCRATCH/ssh" --host $N2 -n 1 true 2>&1) || fail "the launch exited $?: $said; and status says: $(ferry status --job ocean 2>&1)"
ok
