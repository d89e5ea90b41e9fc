# As steps.bash, for a job from whose store a cleaner takes a decoy.
. "$CASES/steps.bash"

# must_be_recovered TEST: the test holds on the first node after `ferry recover`.
must_be_recovered() {
  control && must_come_home
  finish
  ((JOB_STATUS == 125)) || fail "the job ended with $JOB_STATUS"
  ! "$FERRY" recover >>"$DRAINS" 2>&1 || fail "recover exited 0: $(tail -1 "$DRAINS")"
  on_node 1 bash -ec "$1" || fail "the first node has $(on_node 1 ls): $(grep ^ferry "$DRAINS" | tail -2)"
  "$FERRY" recover >>"$DRAINS" 2>&1 || fail "the second recover failed: $(tail -1 "$DRAINS")"
  ok
}
