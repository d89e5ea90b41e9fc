# NO DRAIN: a rank leaves two processes that have closed its output. One ends after a second, and one never.
# Rule: the first finishes, the second is killed and named, and the job ends with 125, since mpirun would let it live. With --leftovers kill it ends with 0.
script='exec >/dev/null 2>&1; (sleep 1; touch finished) & tail -f /dev/null &'
launch 1 -n 1 sh -c "$script"
if ! control; then
  ((JOB_STATUS == 125)) || fail "a process was killed, and the job ended with $JOB_STATUS"
  rm finished || fail "the short command was killed"
  launch 1 --leftovers kill -n 1 sh -c "$script"
fi
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
await 5 test -e finished || fail "exit 0, but the short command was killed"
control || grep -q '^ferry: rank 0 .* killed tail,' "$ERR" || fail "the killed process is not named: $(complaint)"
ok
