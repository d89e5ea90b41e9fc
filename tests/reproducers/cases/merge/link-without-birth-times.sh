# MUST MOVE: on disks without times of birth, a moved rank renames, links and writes files at random. Its hard links must come home.
MKFS="-N 30000 -I128" DISK_SIZE=128M
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run'
work="python3 $CASES/work.py 20"
mkdir plain
(cd plain; $work 1; $work 2; $work list >../right)
start_job -n 1 --spares 1
rank 0 "$work 1"
control || must_drain $N0
rank 0 "$work 2"
end_job
on $N0 "cd run; $work list" >found
cmp -s right found || fail "status $JOB_STATUS, and $(diff right found | grep -c '^>') names differ: $(diff right found | grep -m1 '^>')"
ok
