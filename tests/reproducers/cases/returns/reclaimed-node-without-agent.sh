# A health command announces a node's reclaim, and then its agent gets SIGTERM and exits. The job ends before the notice is up, and the node goes with its disk.
# Rule (files-go-home.md): the group's copy stays while its first node is closed by its health command or a deadline. In a control run the agent gets no SIGTERM.
AS_USER=0
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run'
on $N1 'mkdir run'
start_job -n 1 --spares 1 --notice 120 --health-period 1 --health-command "! test -e $TOP/reclaim-\$FERRY_NODE"
rank 0 true
agent=$(status nodes 0 pid)
touch "$TOP/reclaim-$N0"
is_drained() { [[ $(status nodes 0 state) == drained ]]; }
await 40 is_drained || fail "set-up: the node is not drained: $(complaint)"
if ! control; then
  kill -TERM "$agent"
  await 30 test ! -e "/proc/$agent/fd/0" || fail "set-up: the agent stays"
fi
rank 0 'echo 42 >result; sync -f .'
end_job
switch_off $N0
recover --gone $N0
on $N1 'test -s run/result' || fail "the job ended with $JOB_STATUS, and its only output was on the reclaimed node; ferry's last words: $(tail -1 "$ERR")"
ok
