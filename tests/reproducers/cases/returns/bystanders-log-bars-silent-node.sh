# A job only reads its input. Some other program writes a log on that disk before the drain. The node is rebooting when the job ends.
# Rule (store-records.md): a settled store does not count if its job has written or removed none of that node's files. In a control run nobody writes.
. "$CASES/store.bash"
make_site 2
on $N0 'mkdir run logs; echo mesh >run/input'
start_job -n 1 --spares 1 --rejoin manual
rank 0 'cat input'
control || on $N0 'date >logs/monitor'
must_drain $N0
switch_off $N0
end_job
connect $N0
next_job_runs || fail "the next job is refused: $(tail -1 "$ERR")"
ok
