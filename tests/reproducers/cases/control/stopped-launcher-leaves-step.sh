# Under Slurm, the agent of the only node with a rank stands still, and the script gives the launcher SIGTERM. Then that agent goes on.
# Rule: the job's step ends, as that of srun would, so the script's next run is alone. A control run pauses nothing.
. "$CASES/launchers.bash"
start_slurm 2
cat >script <<'END'
ferry run --bind-to none --spares 1 -n 1 sh -c 'touch ready; while echo first >>result; do sleep 0.5; done' &
echo $! >launcher
wait
touch stopped
sleep 15
ferry run --bind-to none --spares 1 -n 1 sh -c 'echo second >result; sleep 3'
echo $? >status
END
salloc --quiet --nodes=2 bash script >"$OUT" 2>"$ERR" &
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
sleep 5
agent=$(node_field n0 pid)
control || kill -STOP "$agent"
sleep 12
kill -TERM "$(<launcher)"
await 30 test -e stopped || fail "the launcher does not end"
kill -CONT "$agent"
await 45 test -s status || fail "the next run does not end: $(tail -1 "$ERR")"
[[ $(<status) == 0 && $(<result) == second ]] ||
  fail "the next run ended with $(<status), and its result is: $(uniq result | xargs)"
ok
