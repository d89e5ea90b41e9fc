# A moved rank rewrites a file in place, and on its first node a bind mount shows that file at another path.
# Rule (early-copies.md): no early copy parts the two paths, and after the job both show the rank's version.
. "$CASES/early.bash"
make_site 2
on $N0 'mkdir run; echo old >run/state'
touch "$SCRATCH/bound"
inside $N0 mount --bind "$DISK/run/state" "$SCRATCH/bound" || fail "set-up: cannot bind the file"
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
control || must_drain $N0
rank 0 'echo new >state'
for mark in a b; do
  rank 0 "echo 1 >$mark"
  await_at_home $mark 1
done
end_job
((JOB_STATUS == 0)) || fail "the job exited $JOB_STATUS: $(complaint)"
has_at_home state new || fail "the node has $(files_at_home)"
inside $N0 grep -qx new "$SCRATCH/bound" || fail "the mount still shows the old version"
ok
