# A moved rank makes an empty file of mode 600 in a sticky directory, for a later step to fill. Another user then tries to make one of that name on the first node.
# Rule: the name has the rank's owner and mode, or the job does not end with 0. In a control run the rank does not move.
AS_USER=1
. "$CASES/colleague.bash"
inside $N0 install -d -o $OWNER -g $OWNER -m 1777 "$DISK/run/public"
start_and_leave
rank 0 'umask 077; set -C; : >public/token'
colleague 'umask 0; touch public/token'
end_job
found=$(on $N0 'stat -c "%a %u" run/public/token')
((JOB_STATUS != 0)) || [[ $found == "600 $OWNER" ]] || fail "exit 0, and the rank's file of mode 600 has this mode and owner: $found"
ok
