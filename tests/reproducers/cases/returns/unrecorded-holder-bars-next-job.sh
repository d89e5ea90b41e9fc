# All hosts share $FERRY_HOME. In a job with no launcher it turns read-only on the spare alone. A drain goes there, the job ends well, and nobody attaches.
# Rule (store-records.md): the next job starts, although the spare is off by then. In a control run the spare can write.
. "$CASES/detached.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
job_runs() { :; }
start_job -n 1 --spares 1 --detach
rank 0 true
await 10 eval '! compgen -G "$FERRY_HOME/returns/*.nodes" >/dev/null' || fail "set-up: the note of the launch stays"
control || inside $N1 mount -o bind,ro "$FERRY_HOME" "$FERRY_HOME" || fail "set-up: cannot mount"
must_drain $N0
rank 0 'echo "day 18" >restart; sync -f .'
touch "$ORDERS/stop"
await 40 eval '! on $N1 "ls -d .ferry-store-*" >/dev/null 2>&1' || fail "set-up: the store stays"
await 20 next_job_runs || fail "the next job is refused: $(tail -1 "$ERR")"
switch_off $N1
kill_nodes $N0
next_job_runs || fail "the next job is refused once the spare is off: $(tail -1 "$ERR")"
[[ $(at_home) == "day 18" ]] || fail "the result is not at home"
ok
