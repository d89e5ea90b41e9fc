# As deadline-node-loses-its-agent, but the node's disk is full during the drain, and so takes no seal.
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do on $node 'mkdir filler'; done
on $N0 'mkdir run; echo grid >run/grid'
start_job -n 1 --spares 1 --rejoin manual --same-everywhere "$DISK/filler"
rank 0 true
on $N0 'cd filler; cat /dev/zero >large || sync -f .; while echo 1 >$((count += 1)); do sync -f .; done' 2>/dev/null
must_drain $N0 --deadline 120
! on $N0 'ls .ferry-store-seal-*' || fail "set-up: the full disk has a seal"
control || kill_nodes $N0
on $N0 'rm -f filler/*'
rank 0 'echo 42 >result; sync -f .'
end_job
switch_off $N0
recover --gone $N0
on $N1 'test -s run/result' || fail "the job ended with $JOB_STATUS, and its only output was on the reclaimed node; recover exited $RECOVER_STATUS: $SAID"
ok
