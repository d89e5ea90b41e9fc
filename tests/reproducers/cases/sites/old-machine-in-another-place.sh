# N0 is replaced by N3. Once it is repaired, it takes the place of N1. Both groups write run/restart on their nodes' own disks.
# Rule (patching.md): each group's files go to its first node's successor, and the job ends with 0. In a control run a fifth machine replaces N1.
. "$CASES/disks.bash"
make_site 5
HOSTS=$N0,$N1,$N2:2 second=$N0
control && second=10.9.0.14
for node in $N0 $N1; do on $node 'mkdir run'; done
start_job -n 2 --spares 1 --no-spread
for r in 0 1; do rank $r "echo 'rank $r, day 1' >restart"; done
must_drain $N0 $N1
ferry replace $N0 $N3 >>"$DRAINS" 2>&1 || fail "set-up: $(tail -1 "$DRAINS")"
kill_nodes $N0
on $N0 'rm -r run' # a new disk
ferry replace $N1 $second >>"$DRAINS" 2>&1 || fail "set-up: $(tail -1 "$DRAINS")"
for r in 0 1; do rank $r "echo 'rank $r, day 9' >restart"; done
end_job
found="$(on $N3 'grep -r . . || :'); $(on $second 'grep -r . .')"
[[ $JOB_STATUS == 0 && $found == "./run/restart:rank 0, day 9; ./run/restart:rank 1, day 9" ]] ||
  fail "status $JOB_STATUS, and the two successors have [$found]"
ok
