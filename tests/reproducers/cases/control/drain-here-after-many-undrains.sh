# As drain-here-before-agent-joins, but after more `ferry undrain --here` than a socket holds, and without the mark that only root leaves.
# Rule: if that exits with 0, the node takes no rank. A control run waits for the agent to join.
. "$CASES/control.inc"
build idle.c
make_key
make_hosts 2
mkdir /run/lock
for i in 0 1; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11)
start -n 2 ./program
"$FERRY" drain 10.9.0.11 >>"$DRAINS" 2>&1 || fail "set-up: the first drain failed"
power_off 1
await 10 eval '! listens_on 1 7600'
start_agent_on 1
agent=$!
has_joined() { [[ $(node_field 10.9.0.11 pid) == "$agent" ]]; }
control && plug_in 1 && await 60 has_joined
for _ in $(seq 20); do on 1 "$FERRY" undrain --here >/dev/null 2>&1; done
if on 1 "$FERRY" drain --here >>"$DRAINS" 2>&1; then
  rm -f /run/ferry-closed-*
  plug_in 1
  await 60 has_joined && "$FERRY" move 1 --to 10.9.0.11 >>"$DRAINS" 2>&1 && fail "the drained node took a rank"
fi
finish
must_be_right "${BOTH[@]}"
