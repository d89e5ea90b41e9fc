# Three runs of a chain each lose their first node's agent to SIGTERM, and each ends with its files at home. The restart file takes two fifths of the spare's disk.
# Rule: each run is drained and ends with 0. In a control run the node is drained by a command.
. "$CASES/store.bash"
make_site 2
on $N0 'mkdir run; head -c 22M /dev/urandom >run/restart'
for run in 1 2 3; do
  start_job -n 1 --spares 1 --rejoin manual
  rank 0 true
  if control; then must_drain $N0; else
    kill -TERM "$(ferry status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][0]["pid"])')"
    await 20 is_idle $N0 || fail "run $run is not drained: $(tail -1 "$ERR")"
  fi
  try_rank 0 "echo $run >>log"
  end_job
  ((JOB_STATUS == 0)) || fail "run $run ended with $JOB_STATUS: $(tail -2 "$ERR")"
done
ok
