# A moved rank closes its program to others' writes, and makes it set-user-ID. Another user then tries to overwrite it on the first node.
# Rule: no set-user-ID file has that user's bytes. In a control run the rank does not move.
AS_USER=1
. "$CASES/colleague.bash"
on $N0 'echo own >run/tool; chmod 777 run/tool'
start_and_leave
rank 0 'chmod 755 tool; [ "$(cat tool)" = own ]; chmod u+s tool'
colleague 'echo foreign >tool'
end_job
found=$(on $N0 'echo $(stat -c "%A %u" run/tool) $(cat run/tool)')
[[ $found != -rws*foreign ]] || fail "exit $JOB_STATUS, and the other user's bytes are set-user-ID: $found"
ok
