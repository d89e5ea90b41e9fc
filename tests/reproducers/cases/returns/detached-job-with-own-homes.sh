# Each host has its own $FERRY_HOME. A job that was started with --detach is drained from the login host, and later killed. It is requeued there, with `ferry recover` first.
# Rule (store-records.md): the hosts need not share that directory, and no job starts on outdated files. In a control run they share it.
. "$CASES/store.bash"
mkdir -m 700 "$FERRY_HOME"
chown $OWNER "$FERRY_HOME"
make_site 2
control || for node in $N0 $N1; do inside $node mount -t tmpfs -o mode=700,uid=$OWNER home "$FERRY_HOME"; done
job_runs() { true; }
leave_store --detach
await 5 has_record
kill_nodes $N0 $N1
recover
[[ $(at_home) != "day 18" ]] && next_job_runs && fail "recover exited $RECOVER_STATUS, and the next job ran on \"$(at_home)\": $SAID"
ok
