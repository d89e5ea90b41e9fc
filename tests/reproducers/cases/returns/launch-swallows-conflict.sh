# No two hosts share their records. A restart file is staged again on the drained node, so the two versions clash. The job ends without a launcher, and the next one is launched.
# Rule (files-go-home.md): it is refused, or some command has named the clash. In a control run the hosts share their records.
. "$CASES/detached.bash"
make_site 2
leave_unwatched_store
on $N0 'echo "day 00" >run/restart; sync -f .'
touch "$ORDERS/stop"
await 20 on $N0 'ls run/restart.ferry-* >/dev/null 2>&1' || fail "set-up: the files do not come home"
sleep 2
next_job_runs || ok
grep -q 'another version' "$ERR" || fail "the next job ran on \"$(at_home)\", and no command has named the clash"
ok
