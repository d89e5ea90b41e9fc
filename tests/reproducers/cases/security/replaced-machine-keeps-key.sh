# MUST MOVE: each machine has a FERRY_HOME of its own. One is drained, and replaced while its agent runs.
# Rule: its disk then no longer has the job's key, and the others' still have. In a control run nothing is drained.
. "$HERE/cases/control/control.inc"
build idle.c
make_key
for i in 0 1 2 3; do
  FERRY_HOME=$SCRATCH/home$i "$FERRY" agent --listen 127.0.0.1$i:7600 --key "$SCRATCH/key" &
  await 30 listens 127.0.0.1$i:7600 || fail "set-up: agent $i did not start"
done
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10,127.0.0.11,127.0.0.12 --spares 1)
start -n 2 ./program
has_key() { compgen -G "$SCRATCH/home$1/keys/*" >/dev/null; }
await 30 has_key 1 || fail "set-up: the machine never had the key"
if ! control; then
  drain 1 || fail "set-up: $(drain_complaint)"
  [[ -z ${IS_DEAD:-} ]] || kill_families "$(node_field 127.0.0.11 pid)"
  "$FERRY" replace 127.0.0.11 127.0.0.13:7600 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
  await 40 eval '! has_key 1' || fail "the replaced machine still has the job's key"
  has_key 0 || fail "a machine of the job has lost the key"
fi
finish
must_move "${BOTH[@]}"
