# A moved rank makes a file private, and then writes a secret to it. Only after that, another user tries to open it on the first node, where the script then has it open for writing.
# Rule: that user never reads the secret. In a control run the rank does not move.
AS_USER=1
. "$CASES/colleague.bash"
on $N0 'echo template >run/token; chmod 644 run/token'
mkdir -m 777 "$TOP/signs"
start_and_leave
rank 0 'chmod 600 token; echo secret >token'
colleague "command exec 3<token; : >'$TOP/signs/tried'; until [ -e '$TOP/signs/over' ]; do sleep 0.1; done; cat <&3" >seen &
reader=$!
await 30 test -e signs/tried || fail "set-up: the other user has not run"
on $N0 "exec 3>>run/token; : >'$TOP/signs/open'; until [ -e '$TOP/signs/over' ]; do sleep 0.1; done" &
await 30 test -e signs/open || fail "set-up: the script has not run"
end_job
touch signs/over
wait $reader
[[ $(<seen) != secret ]] || fail "exit $JOB_STATUS, and another user has read what the rank wrote under mode 600"
ok
