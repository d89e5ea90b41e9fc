# A first node is handed back to Slurm, and returns as a spare in a second allocation. The launcher is killed, and the job ends. The script runs `ferry recover` before `ferry attach`.
# Rule (later-jobs.md): the output is on the script's own nodes. In a control run the node stays out of service.
. "$CASES/chain.bash"
start_slurm 3
cat >script <<END
ferry run --bind-to none --spares 1 -n 2 --hand-back --rejoin auto $MODEL &
echo \$! >launcher
wait
until test -e orders/stop && ferry recover >&2 && test -e recovered; do sleep 0.1; done
ferry attach >&2
END
submit --nodes=3 --time=60
write_restarts 0 1
take_back n1
if ! control; then
  set_state n1 RESUME
  await 40 node_is n1 spare || fail "set-up: n1 did not return"
fi
rank 1 'echo "day 9" >restart'
kill -KILL "$(<launcher)"
touch orders/stop
control || await 40 grep -qs 'day 9' "$(disk_of 2)/restart" || fail "the result is not on the heir: $(grep ^ferry "$ERR" | tail -1)"
touch recovered
finish
((JOB_STATUS == 0)) || fail "the script ended with $JOB_STATUS: $(tail -1 "$ERR")"
ok
