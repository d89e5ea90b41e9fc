# `ferry drain --here` is given on a host whose standing agent is idle, and a job is started afterwards.
# Rule: root's order refuses that job. After `ferry undrain --here` no order holds, so the spare takes a rank. A control run gives no order.
. "$CASES/control.inc"
build idle.c
make_key
make_hosts 3
mkdir /run/lock
for i in 0 1 2; do start_agent_on $i; done
control || on 2 "$FERRY" drain --here >>"$DRAINS" 2>&1 || fail "the drain of an idle host failed"
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1)
if ! control && ((EUID == 0)); then
  "$FERRY" run "${NODES[@]}" -n 2 true 2>&1 | grep 'root has drained this host' >>"$DRAINS"
  ((PIPESTATUS[1] == 0)) || fail "a host that root had drained took a job"
  on 2 "$FERRY" undrain --here >>"$DRAINS" 2>&1 || fail "the undrain failed"
fi
start -n 2 ./program
drain 1 --to 10.9.0.12
finish
must_move "${BOTH[@]}"
