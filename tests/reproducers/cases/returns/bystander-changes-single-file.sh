# Each node has a settings file of the user's in a directory of root's. The job never opens it. After a drain, the site's configuration tool sets its mode again on the spare.
# Rule: MUST MOVE. The job has left nothing there, so it exits 0. In a control run nobody touches the file.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node sh -ec "echo setting >/var/app.conf; chown $OWNER /var/app.conf"; done
sleep 1
WORK=/scratch start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 'echo "day 9" >log'
must_drain $N0
control || inside $N1 chmod 644 /var/app.conf
rank 0 'cat log'
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(grep -A1 succeeded "$ERR")"
must_not_harm "day 9"
