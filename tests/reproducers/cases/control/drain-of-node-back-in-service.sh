# Slurm drains a node, and has it in service again. `ferry drain` names it before `ferry watch` has seen that.
# Rule: if that drain exits with 0, the node does not take ranks again. A control run drains it after its return.
. "$CASES/control.inc"
build idle.c
start_slurm 2
salloc --quiet --nodes=2 --ntasks-per-node=2 sh -c 'scontrol update NodeName=n1 State=DRAIN Reason=case &&
  exec ferry run --bind-to none --spares 1 -n 2 ./program' >"$OUT" 2>"$ERR" </dev/null &
await 60 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
await 60 node_is n1 drained || fail "set-up: n1 was not drained"
watch=$(pgrep -f 'ferry watch') || fail "set-up: nothing watches the job"
kill -STOP $watch
set_state n1 RESUME
is_back() { node_is n1 spare || node_is n1 active; }
if control; then kill -CONT $watch; await 60 is_back || fail "set-up: n1 has not returned"; fi
ferry drain n1 >>"$DRAINS" 2>&1 || ok
kill -CONT $watch
await 30 is_back && fail "\"$(tail -1 "$DRAINS")\", but it then returned"
ok
