# As in a roll, N1's group has moved on and N0's is on N1. The job is killed, and an epilog takes the copy on N1.
# The next `ferry run` is refused with "If that copy is lost, add --gone N1", and the user does so. N1 is up, with its own outdated files.
# Rule: recover exits 0 only if no first node that answers has an outdated file, and no job starts on one. A control run has a plain recover first.
. "$CASES/site.bash"
make_site 3
for node in $N0 $N1; do on $node 'mkdir run; echo "day 0" >run/restart; sync -f .'; done
start_job -n 2 --spares 1 --rejoin manual --no-spread
rank 1 true
must_drain $N1
ferry undrain $N1
must_drain $N0
rank 1 'echo "day 18" >restart; sync -f .'
kill_job
inside $N1 sh -c "rm -rf '$DISK'/.ferry-store-*"
next_job() { ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host "$1" -n 1 cat "$DISK/run/restart" 2>>"$ERR"; }
next_job $N0
! control || recover
recover --gone $N1
[[ $(next_job $N1) != "day 0" ]] || fail "recover exited $RECOVER_STATUS, and the next job read \"day 0\" on $N1: $SAID"
ok
