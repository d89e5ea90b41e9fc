# MUST NOT HARM: a rank that has moved with its local files leaves a command that would write among them after the job.
# Rule: the file appears on the first node, or the command is named and the job fails. Nothing says that the rank itself has exited with 125.
. "$CASES/own_disks.bash"
build ../control/idle.c
one_rank_job 'echo 42 >input' '(until [ -e ../go ]; do sleep 0.1; done; cp input copy) >/dev/null 2>&1 &'
drain 1 || control || fail "set-up: the drain failed: $(drain_complaint)"
finish
touch go
if ((JOB_STATUS == 0)); then
  await 20 on_node 1 cmp -s input copy || fail "exit 0, but the first node never got the file"
  ok
fi
((JOB_STATUS == 125)) && grep -q '^ferry: rank 1 .* killed bash.*--leftovers wait' "$ERR" || fail "the job ended with $JOB_STATUS: $(complaint)"
! grep 'exited with status' "$ERR" || fail "a rank that exited with 0 is said to have exited with 125"
ok
