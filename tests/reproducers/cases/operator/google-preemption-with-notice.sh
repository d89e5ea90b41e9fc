# MUST MOVE: a machine that was made with a preemption notice sets `preempted` 120 s before its shutdown,
# in which systemd sends SIGTERM to each process of the ssh session.
. "$CASES/google-preemption.bash"
serve_metadata local{0..2}
start "${HEALTH[@]}" --notice 120 -n 2 ./program
if ! control; then
  agent=$(status nodes 1 pid)
  preempt local1
  await 100 grep -q 'local1 is drained' "$ERR" || fail "the node was not drained: $(complaint)"
  kill -TERM $(family "$agent")
fi
finish
must_be_right "rank "{0,1}" "{begins,ends}
