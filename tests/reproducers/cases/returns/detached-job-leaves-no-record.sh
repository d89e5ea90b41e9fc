# No two hosts share their records. A detached job's rank is drained, and syncs a new restart file. Then all nodes reboot.
# Rule: on the launcher's host `ferry recover` does not exit 0 beside the old file, and no job starts from that.
# A control run has a launcher.
. "$CASES/detached.bash"
make_site 2
"${AS[@]}" mkdir -p -m 700 "$FERRY_HOME" "$FERRY_HOME/returns"
for node in $N0 $N1; do inside $node mount -t tmpfs -o uid=$OWNER,mode=700 own "$FERRY_HOME/returns"; done
leave_detached_store
control && kill_job
kill_nodes $N0 $N1
must_not_restart_from_old_file
