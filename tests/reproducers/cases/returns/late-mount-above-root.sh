# A spare mounts its scratch disk only after a drain has sent a rank there. The job's root lies below the top of that disk, and the mount reaches the rank's namespace, as under systemd.
# Rule: MUST NOT HARM. In a control run the disk is mounted before the drain.
AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; chown 0:0 .; install -d -o $OWNER -g $OWNER user; echo 'day 0' >user/restart; chown $OWNER:$OWNER user/restart"; done
control || unmount_disk $N1
inside $N1 mount --make-rshared /
WORK=$DISK/user start_job -n 1 --spares 1 --rejoin manual
rank 0 'echo "day 9" >restart'
must_drain $N0
control || mount_disk $N1
try_rank 0 "cat '$DISK/user/restart'; echo 'day 18' >'$DISK/user/restart'"
end_job
[[ $(on $N0 'cat user/restart') == "day 18" ]] || fail "the job ended with $JOB_STATUS, and its result is not at home: $(tail -1 "$ERR")"
must_be_right "day 9"
