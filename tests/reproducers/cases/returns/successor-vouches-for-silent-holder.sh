# Each host has its own records. In a job with no launcher the drained first node is replaced, by a command on the spare. The job is later killed.
# Rule (store-records.md): `ferry recover` fails while the holder is off, and no job starts on the old machine's files. In a control run nothing is replaced.
. "$CASES/store.bash"
make_site 3
HOSTS=$N0,$N1
"${AS[@]}" mkdir -p -m 700 "$FERRY_HOME" "$FERRY_HOME/returns"
for node in $N0 $N1 $N2; do inside $node mount -t tmpfs -o uid=$OWNER,mode=700 own "$FERRY_HOME/returns"; done
on $N2 'mkdir run'
job_runs() { :; }
leave_store --detach
home=$N0
control || { home=$N2; inside $N1 "${AS[@]}" "$FERRY" replace $N0 $N2 >>"$DRAINS" 2>&1; } || fail "set-up: $(drain_complaint)"
kill_nodes $N0 $N1 $N2
cut_off $N1
must_not_recover
connect $N1
! next_job_runs || fail "a job has started on the outdated files"
recover
[[ $(on $home 'cat run/restart') == "day 18" ]] || fail "recover exited $RECOVER_STATUS, and $home lacks the result: $SAID"
ok
