# A script's first run leaves results on a node's disk. Its second is `ferry run apptainer exec`, in the directory beside them. That node is drained and switched off.
# Rule (chapter 8: all the user's local files travel; later-jobs.md): the drain names the results. A third run that could see them is refused by name, and one in the same container is not.
# Cause: the agent is in the container (cli/launch/container.cpp), so it sees only the directories that the line binds. In a control run the results lie in its directory.
CASES=$HERE/cases/sites
. "$CASES/any-apptainer.bash"
. "$CASES/apptainer.bash"
make_site 2
install -d -o $OWNER disk/run disk/mesh
on $N0 'mkdir run mesh'
on $N1 'mkdir run'
start_plain() { start_job -n 1 --spares 1; }

start_plain
RESULT=$(control && echo result || echo ../mesh/result)
rank 0 "echo 'a week of work' >$RESULT"
must_end_well

rm -f "$ORDERS"/*
start_in_container "$DISK/run"
rank 0 'echo "day 1" >restart'
must_drain $N0
control || await 30 grep -q "does not show stay on $N0 ($DISK/mesh/result)" "$ERR" || fail "the drain names no file: $(last_said)"
await 30 grep -q 'outside the container' "$FERRY_HOME/logs/$N0.log" || fail "set-up: nobody has looked outside"
switch_off $N0
must_end_well

rm -f "$ORDERS"/*
start_in_container "$DISK/run"
rank 0 'grep -q "day 1" restart'
must_end_well

start_plain
if control; then
  rank 0 "grep -q week $RESULT"
  must_end_well
  ok
fi
try_rank 0 true && fail "the next run starts on the spare without mesh/result"
end_job
((JOB_STATUS == 125)) && last_said | grep -q "stayed on $N0 ($DISK/mesh/result)" || fail "status $JOB_STATUS: $(last_said)"
rm "$FERRY_HOME/unemptied-nodes"
start_plain
rank 0 'grep -q "day 1" restart'
must_end_well
ok
