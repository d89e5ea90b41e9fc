# All hosts share their records, but for a new machine that replaces the spare of a job with no launcher. A drain goes there, and the job is later killed.
# Rule (store-records.md): the hosts need not share that directory, and no job starts on outdated files. In a control run the new machine shares it too.
. "$CASES/detached.bash"
make_site 3
HOSTS=$N0,$N1
"${AS[@]}" mkdir -p -m 700 "$FERRY_HOME"
control || inside $N2 mount -t tmpfs -o uid=$OWNER,mode=700 own "$FERRY_HOME"
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
job_runs() { :; }
start_job -n 1 --spares 1 --detach
rank 0 true
must_drain $N1
ferry replace $N1 $N2 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
must_drain $N0
rank 0 'echo "day 18" >restart; sync -f .'
kill_nodes $N0 $N1 $N2
must_not_restart_from_old_file
