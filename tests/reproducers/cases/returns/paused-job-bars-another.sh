# A job that has moved is paused with its agents, as by a preemption. It has not ended, so another job must start on its first node.
. "$CASES/site.bash"
make_site 3
on $N0 "mkdir run"
install -d -o $OWNER orders-a orders-b
declare -A launchers
choose() { ORDERS=$TOP/orders-$1 JOB=${launchers[$1]:-}; }
begin() { choose $1; start_job -n 1 --spares 2 --job $1 "${@:2}"; launchers[$1]=$JOB; }
begin a
rank 0 'echo a >a'
control || must_drain $N0 --to $N1
sleep 2
paused=$(processes_on $N0; processes_on $N1; processes_on $N2; echo $JOB)
kill -STOP $paused
begin b
try_rank 0 'echo b >b'
end_job
second=$JOB_STATUS
kill -CONT $paused
choose a
end_job
((JOB_STATUS == 0)) || fail "set-up: the paused job ended with $JOB_STATUS"
((second == 0)) || fail "the second job ended with $second: $(grep outdated "$ERR")"
ok
