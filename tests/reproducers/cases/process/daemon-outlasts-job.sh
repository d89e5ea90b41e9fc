# NO DRAIN: a rank leaves two processes that have closed its output: a monitor, and a command that works only after the job.
# Rule: the job ends with 0 and both live on, as under mpirun. Nothing of ferry's outlasts them. With --leftovers kill they are killed and named.
script='exec >/dev/null 2>&1; (until [ -e go ]; do sleep 0.1; done; cp input copy) & tail -f /dev/null &'
echo 42 >input
launch 1 -n 1 sh -c "$script"
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
touch go
await 30 cmp -s input copy || fail "exit 0, but the command was killed"
kill "$(pgrep -x tail)" || fail "exit 0, but the monitor was killed"
is_all_over() { ! ps -e -o stat=,comm= | grep -q '^[^Z].* \(ferry\|tail\)'; }
await 30 is_all_over || fail "a process of ferry's outlasts the monitor"
control && ok
launch 1 --leftovers kill -n 1 sh -c "$script"
((JOB_STATUS == 0)) || fail "with --leftovers kill the job ended with $JOB_STATUS: $(complaint)"
grep -q '^ferry: rank 0 .* killed tail,' "$ERR" || fail "the killed process is not named: $(complaint)"
await 30 is_all_over || fail "with --leftovers kill the monitor lives on"
ok
