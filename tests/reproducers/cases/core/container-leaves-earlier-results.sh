# A script's first run leaves results on a node's disk. Its second is `ferry run apptainer exec`, in the directory beside them. That node is drained and switched off.
# Rule (chapter 8: all the user's local files travel; later-jobs.md): the third run finds the results, or ferry names their loss.
# Cause: the agent is in the container (cli/launch/container.cpp), so it sees only the directories that the line binds. In a control run the second has no container.
CASES=$HERE/cases/sites
. "$CASES/apptainer.bash"
make_site 2
install -d -o $OWNER disk/run disk/mesh
on $N0 'mkdir run mesh'
on $N1 'mkdir run'
start_plain() { start_job -n 1 --spares 1; rank 0 true; }

start_plain
rank 0 'echo "a week of work" >../mesh/result'
must_end_well

rm -f "$ORDERS"/*
if control; then start_plain; else start_in_container "$DISK/run"; fi
rank 0 'echo "day 1" >restart'
ferry drain $N0 >>"$DRAINS" 2>&1 || { must_end_well; ok; }
switch_off $N0
must_end_well

start_plain
rank 0 'grep -q "day 1" restart'
try_rank 0 'grep -qs week ../mesh/result' || grep -q mesh "$ERR" "$DRAINS" ||
  fail "the drain said \"$(tail -1 "$DRAINS")\", and the next run starts on the spare without mesh/result, of which nothing was said"
must_end_well
ok
