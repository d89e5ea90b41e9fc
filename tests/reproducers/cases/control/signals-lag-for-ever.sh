# A monitor sends the launcher SIGUSR1 ten times a second. Rank 1 moves once. 15 s later the launcher gets one SIGUSR2.
# Rule: SIGUSR2 reaches both ranks within 10 s. A control run has no move.
build
start -n 2 ./program
while kill -USR1 "$JOB"; do sleep 0.1; done &
monitor=$!
drain 1 --method stop-and-copy --bandwidth 40MB/s || fail "set-up: the drain failed"
sleep 15
kill -USR2 "$JOB"
await 10 test -e warned0 -a -e warned1
kill $monitor
finish
[[ -e warned0 ]] || fail "rank 0 never got SIGUSR2"
[[ -e warned1 ]] || fail "rank 1 never got the SIGUSR2 that was sent 15 s after its move; the job ended with $JOB_STATUS"
ok
