# A moved rank writes a result in its directory of mode 700, whose parent a second user may write.
# That user then renames the directory on the first node, and makes an own one of that name.
# Rule: that user cannot read the result. In a control run the rank does not move.
AS_USER=1
. "$CASES/colleague.bash"
on $N0 'chmod 777 run; mkdir -m 700 run/private'
start_and_leave
rank 0 'echo secret >private/result; chmod 644 private/result'
colleague 'mv private private.old && mkdir -m 777 private' || fail "set-up: the directory was not renamed"
end_job
found=$(colleague 'grep -rls secret .')
[[ -z $found ]] || fail "exit $JOB_STATUS, and the other user can read $found"
ok
