# A first node has an earlier job's restart file. It is drained, and replaced by a machine with freshly staged input. The moved rank removes a marker.
# Rule (patching.md): the next job on the new machine finds what the rank has left, and the staged files are beside that. In a control run the new machine is empty.
. "$CASES/disks.bash"
make_site 3
HOSTS=$N0,$N1
on $N0 'mkdir run; echo "day 9" >run/restart; echo 1 >run/spin-up'
control || on $N2 'mkdir run; echo "day 0" >run/restart; echo 1 >run/spin-up'
start_job -n 1 --spares 1
rank 0 true
must_drain $N0
switch_off $N0
ferry replace $N0 $N2 >>"$DRAINS" 2>&1 || fail "set-up: $(tail -1 "$DRAINS")"
rank 0 'rm spin-up'
must_end_well
on $N2 'grep -q "day 9" run/restart; test ! -e run/spin-up' || fail "status 0, and the new machine has $(on $N2 'grep -r . run')"
control || on $N2 'grep -q "day 0" run/restart.before-ferry-*; test -s run/spin-up.before-ferry-*' || fail "the staged files are gone"
ok
