# MUST MOVE: by default Google Cloud sets `preempted` and begins the shutdown at once. The unit of a standing agent sends
# SIGTERM to the agent alone, and the machine is off 30 s later at the latest.
. "$CASES/google-preemption.bash"
serve_metadata 127.0.0.1{0..2}
(umask 077; od -An -N32 -tx1 /dev/urandom | tr -d ' \n' >"$SCRATCH/key")
for i in 0 1 2; do
  "$FERRY" agent --listen "127.0.0.1$i:7600" --key "$SCRATCH/key" &
  agents[i]=$!
  await 60 listens "127.0.0.1$i:7600" || fail "set-up: agent $i did not start"
done
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10,127.0.0.11,127.0.0.12 --spares 1)
start "${HEALTH[@]}" -n 2 ./program
if ! control; then
  preempt 127.0.0.11
  kill -TERM "${agents[1]}"
  has_stopped() { ! kill -0 "${agents[1]}" 2>/dev/null; }
  await 30 has_stopped || fail "the agent still ran when the machine was switched off"
  [[ $(status ranks 1 node) == 127.0.0.12 ]] || fail "the rank is not on the spare: $(complaint)"
fi
finish
must_be_right "rank "{0,1}" "{begins,ends}
