# A moved rank replaces another user's file by a private one with equal contents.
# Rule: the name has the rank's owner and mode. In a control run the rank does not move.
AS_USER=1
. "$CASES/colleague.bash"
inside $N0 install -o 65533 -g 65533 -m 666 /dev/null "$DISK/run/token"
start_and_leave
rank 0 'umask 077; cat token >own; mv own token'
end_job
found=$(on $N0 'stat -c "%a %u" run/token')
[[ $JOB_STATUS == 0 && $found == "600 $OWNER" ]] || fail "exit $JOB_STATUS, and the rank's file of mode 600 has this mode and owner: $found"
ok
