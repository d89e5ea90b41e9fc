# MUST NOT HARM: Slurm polls --mem=500. Two ranks of 300 MiB are drained onto a spare whose agent `ferry undrain` has started from a login shell.
# In a control run the spare keeps its first agent.
. "$CASES/polled-limit.inc"
start_polling_slurm SelectTypeParameters=CR_Core_Memory
salloc --quiet --nodes=3 --ntasks-per-node=2 --mem=500 ferry run --bind-to none --spares 1 -n 2 --ppn 1 ./program >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 60 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
if ! control; then
  pid=$(node_field n2 pid)
  kill -TERM "$pid" && await 30 is_over "$pid" || fail "set-up: the spare's agent stays"
  ferry undrain n2 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
fi
ferry drain n1 --method stop-and-copy >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
drain_onto_full_node n0
finish
must_not_harm "${BOTH[@]}"
