# A node is handed back, and returns as an empty spare in a second allocation, which ends with the job. In a control run it stays away.
# Rule: the script's next job finds the first one's local restart files.
. "$CASES/two_runs.bash"
start_script --hand-back --rejoin auto
hand_back n1
if ! control; then
  set_state n1 RESUME
  await 70 node_is n1 spare || fail "set-up: n1 has not returned: $(node_states)"
fi
must_read_own_files
