# Two parted ranks of root's give files away, take others back, and set attributes. One then moves on.
# Rule: the job ends with 0, and each file has the rights that its own rank gave it last. In a control run the ranks stay together.
AS_USER=0
need setfattr getfattr
. "$CASES/site.bash"
make_site 4
on $N0 'mkdir run; echo input | tee run/input.0 >run/input.1'
HOSTS=$N0:2,$N1:2,$N2:2,$N3:2
start_job -n 2 --spares 3 --independent-ranks --no-spread
both() { for each in 0 1; do rank $each "${1//@/$each}"; done; }
move_to() { control || ferry move 0 --to $1 >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"; }
both true
must_drain $N0 --to $N1
both 'touch empty.@; echo @ | tee back.@ marked.@ >twice.@; chown 65532 back.@ input.@ twice.@'
move_to $N2
both 'chown 65533 empty.@ twice.@; chown 0 back.@ input.@; setfattr -n user.state -v done marked.@'
move_to $N3
end_job
for each in 0 1; do
  found=$(on $N0 "cd run; stat -c %u *.$each*; getfattr --only-values -n user.state marked.$each" 2>&1 | xargs)
  [[ $JOB_STATUS == 0 && $found == "0 65533 0 0 65533 done" ]] || fail "status $JOB_STATUS, and rank $each's files have: $found"
done
ok
