# A node is drained with a deadline, and its agent is then killed. The job ends before the deadline, and the node goes with its disk.
# Rule (files-go-home.md): the group's copy stays while its first node is closed by a deadline. In a control run the agent lives.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0 --deadline 120
control || kill_nodes $N0
rank 0 'echo 42 >result; sync -f .'
end_job
switch_off $N0
recover --gone $N0
on $N1 'test -s run/result' || fail "the job ended with $JOB_STATUS, and its only output was on the reclaimed node; recover exited $RECOVER_STATUS: $SAID"
ok
