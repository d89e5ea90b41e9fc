# MUST NOT HARM: the hosts' names differ only after a dot, and `ferry run` is on the first.
# Rule: a drain of that host exits 1, and says that it must stay on. In a control run the names differ before the dot.
. "$CASES/control.inc"
build idle.c
make_key
make_hosts 3
names=(mpi.{a,b,c})
control && names=({a,b,c}.mpi)
for i in 0 1 2; do
  echo "10.9.0.1$i ${names[i]}" >>hosts
  start_agent_on $i --name "${names[i]}"
done
mount --bind hosts /etc/hosts
LAUNCH_UNDER=(nsenter --net=/run/netns/node0 unshare --uts sh -c "hostname ${names[0]}"'; exec "$@"' -)
NODES=(--launcher none --key "$SCRATCH/key" --host "${names[0]},${names[1]},${names[2]}" --spares 1)
start -n 2 ./program
"$FERRY" drain "${names[0]}" >>"$DRAINS" 2>&1 && fail "\"$(tail -1 "$DRAINS")\", but the launcher runs there"
grep -q 'must stay on' "$DRAINS" || fail "set-up: the drain failed: $(drain_complaint)"
finish
must_be_right "${BOTH[@]}"
