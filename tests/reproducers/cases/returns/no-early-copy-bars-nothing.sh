# A drained first node is off from before the rank's first write, and the job then only adds a file. Its holder tries to send that ahead.
# Rule (early-copies.md): that node has nothing outdated, and takes the next job. In a control run it stays on.
export FERRY_LOG=debug
. "$CASES/store.bash"
make_site 2
on $N0 'mkdir run; echo grid >run/grid'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
control || switch_off $N0
rank 0 'echo 1 >result'
control || await 60 grep -qrs 'no early copies' "$FERRY_HOME/logs" || fail "set-up: the holder does not try"
end_job
connect $N0
next_job_runs || fail "the next job is refused: $(tail -1 "$ERR")"
on $N0 'test ! -e run/result' || control || fail "the launch needed the files to be recovered"
ok
