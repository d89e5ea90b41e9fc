# A moved rank of root's takes over a user's program with chown. That user then tries `chmod u+s` on the first node.
# Rule: the program is not set-user-ID root afterwards. In a control run the rank does not move.
AS_USER=0
. "$CASES/colleague.bash"
on $N0 'install -o 65533 -g 65533 -m 755 /dev/null run/tool'
start_and_leave
rank 0 'chown 0:0 tool'
colleague 'chmod u+s tool'
end_job
found=$(on $N0 'stat -c "%A %u" run/tool')
[[ $found != -rws*\ 0 ]] || fail "exit $JOB_STATUS, and the user's program is now set-user-ID root: $found"
ok
