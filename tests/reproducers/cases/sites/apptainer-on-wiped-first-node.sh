# `ferry run apptainer exec` is given in a directory on the node's own disk. The node is drained, and reboots with an empty disk.
# Rule (files-go-home.md): it gets all its files back, and the job ends with 0. In a control run the job has no container.
. "$CASES/apptainer.bash"
make_site 2
install -d -o $OWNER disk/run
for node in $N0 $N1; do on $node 'mkdir run'; done
if control; then start_job -n 1 --spares 1; else start_in_container "$DISK/run"; fi
rank 0 'echo "day 1" >restart'
must_drain $N0
kill_nodes $N0
on $N0 'rm -r run'
rank 0 'echo "day 9" >restart'
end_job
((JOB_STATUS == 0)) || { sleep 5; recover; fail "status $JOB_STATUS, recover $RECOVER_STATUS, the first node has [$(on $N0 'ls -A')]: $(last_said)"; }
on $N0 'grep -q "day 9" run/restart' || fail "status 0 without the output"
ok
