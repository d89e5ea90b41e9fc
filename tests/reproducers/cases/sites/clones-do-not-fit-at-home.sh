# On XFS, cp shares a file's blocks with its copy. After a drain the rank copies its input of 40 MB into the directories of 8 members, on a disk of 250 MB.
# Rule: the job ends with 0, and the first node, whose disk is the same, has the result. A control run has no drain.
. "$CASES/disks.bash"
KIND=xfs
make_site 2
on $N0 'mkdir run; head -c 40M /dev/urandom >run/input'
start_job -n 1 --spares 1
rank 0 true
control || must_drain $N0
rank 0 'for member in 1 2 3 4 5 6 7 8; do mkdir $member; cp --reflink=auto input $member/; done; echo done >result'
end_job
((JOB_STATUS == 0)) || { recover; fail "status $JOB_STATUS, recover $RECOVER_STATUS, the first node has [$(on $N0 'ls run')]: $(last_said)"; }
on $N0 'cmp run/input run/8/input && test -e run/result' || fail "status 0 without the output"
ok
