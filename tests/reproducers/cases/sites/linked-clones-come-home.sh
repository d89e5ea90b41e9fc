# On XFS, after a drain, the rank clones 40 MB of input for 8 members, on a disk of 250 MB. It changes each clone a little, and gives it a second name.
# Rule: the job ends with 0, and the first node, whose disk is the same, has all those files and links. A control run has no drain.
AS_USER=1
. "$CASES/disks.bash"
KIND=xfs
make_site 2
on $N0 'mkdir run; head -c 40M /dev/urandom >run/input'
start_job -n 1 --spares 1
rank 0 true
control || must_drain $N0
rank 0 'for member in 1 2 3 4 5 6 7 8; do
    cp --reflink=always input a$member; echo $member >>a$member; ln a$member z$member
  done
  cksum a* >sums'
end_job
((JOB_STATUS == 0)) || fail "status $JOB_STATUS, and the first node has [$(on $N0 'ls run' | xargs)]"
on $N0 'cd run; cksum a* | cmp - sums; for n in 1 2 3 4 5 6 7 8; do test a$n -ef z$n; done' || fail "status 0 with other files"
ok
