# On XFS, after a drain, the rank clones 130 MB of input and changes the clone a little. The disks have 250 MB, so the clone does not fit whole even for a moment.
# Rule: the job ends with 0, and the first node has both files. A control run has no drain.
AS_USER=1
. "$CASES/disks.bash"
KIND=xfs
make_site 2
on $N0 'mkdir run; head -c 130M /dev/urandom >run/input'
start_job -n 1 --spares 1
rank 0 true
control || must_drain $N0 --accept mounts
rank 0 'cp --reflink=always input field; echo day 18 | dd of=field bs=1M seek=9 conv=notrunc status=none; cksum input field >sums'
end_job
((JOB_STATUS == 0)) || fail "status $JOB_STATUS, and the first node has [$(on $N0 'ls run' | xargs)]"
on $N0 'cd run; cksum input field | cmp - sums' || fail "status 0 with other files"
ok
