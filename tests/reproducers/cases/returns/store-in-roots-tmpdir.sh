# A job of root's writes in its TMPDIR, on the system's own disk. The agent that has the group's copy is killed.
# The file must be at home after `ferry recover` has exited 0.
AS_USER=0
. "$CASES/site.bash"
make_site 3
for node in $N0 $N1 $N2; do on $node 'mkdir run; mount -t tmpfs system /opt; mkdir /opt/tmp'; done
on $N1 'echo "day 0" >/opt/tmp/restart'
start_job -n 2 --spares 1 --rejoin manual -x "TMPDIR=/opt/tmp"
rank 1 true
must_drain $N1
rank 1 'echo "day 18" >$TMPDIR/restart; sync $TMPDIR/restart'
await 10 has_record
if control; then touch "$ORDERS/stop"; else kill_nodes $N2; fi
wait $JOB
recover && [[ $(on $N1 'cat /opt/tmp/restart') == "day 18" ]] ||
  fail "recover exited $RECOVER_STATUS with \"$(on $N1 'cat /opt/tmp/restart')\" at home: $SAID"
ok
