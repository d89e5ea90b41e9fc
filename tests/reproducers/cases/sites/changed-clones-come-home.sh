# On XFS, cp shares a file's blocks with its copy. After a drain the rank clones its input and a new field, of 20 MB each, for 8 members, on a disk of 250 MB. It changes each clone a little, and closes one member's directory.
# Rule: the job ends with 0, and the first node, whose disk is the same, has all those files. A control run has no drain.
AS_USER=1
. "$CASES/disks.bash"
KIND=xfs
make_site 2
on $N0 'mkdir run; head -c 20M /dev/urandom >run/input'
start_job -n 1 --spares 1
rank 0 true
control || must_drain $N0
rank 0 'head -c 20M /dev/urandom >field
  for member in 1 2 3 4 5 6 7 8; do
    mkdir $member; cp --reflink=always input field $member/
    echo $member >>$member/field; echo member $member | dd of=$member/input bs=1M seek=$member conv=notrunc status=none
  done
  chmod 444 8/*; chmod 555 8; cksum */* >sums; stat -c "%n %a %y" */* [1-8] >properties'
end_job
((JOB_STATUS == 0)) || fail "status $JOB_STATUS, and the first node has [$(on $N0 'ls run' | xargs)]"
on $N0 'cd run; cksum */* | cmp - sums; stat -c "%n %a %y" */* [1-8] | cmp - properties' || fail "status 0 with other files"
ok
