# MUST MOVE: two independent ranks rename, link and write at random in a directory each, and move one after the other. The first node must get their trees.
MKFS="-N 40000" DISK_SIZE=128M
. "$CASES/site.bash"
make_site 3
on $N0 "mkdir run"; W="python3 $CASES/work.py 2748"; mkdir plain
both() { (cd plain; eval "$2"); rank $1 "$2"; }
cmpon() { (cd plain; $W list >../right); on $1 "cd run; $W list" >found; diff right found >$SCRATCH/diff.log && ((JOB_STATUS==0)) || fail "status $JOB_STATUS: $(grep "^[<>]" $SCRATCH/diff.log)"; }
HOSTS=$N0:2,$N1:2,$N2:2
start_job -n 2 --spares 2 --independent-ranks --no-spread
for r in 0 1; do both $r "mkdir $r; cd $r; $W 1"; done
control || ferry move 1 --to $N1; for r in 0 1; do both $r "cd $r; $W 2"; done
control || ferry move 0 --to $N2; for r in 0 1; do both $r "cd $r; $W 3 2>/dev/null || true"; done
end_job; cmpon $N0
ok
