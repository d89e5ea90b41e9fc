# Rank 1 is drained, its first node reboots, and it writes its result and exits. Rank 0's node loses power, and the launcher gets SIGTERM.
# Rule (files-go-home.md): the result is at home when `ferry run` returns. In a control run rank 0's node stays on.
. "$CASES/site.bash"
make_site 3
for node in $N0 $N1 $N2; do on $node 'mkdir run'; done
on $N1 'echo "day 0" >run/result'
cat >program <<END
#!/bin/sh
touch $TOP/ready-\$FERRY_RANK
until [ -e $TOP/stop-\$FERRY_RANK ]; do sleep 0.5; done
echo "day 18" >result
END
start_job -n 2 --spares 1 --rejoin manual
await 30 test -e ready-1 || fail "set-up: the job did not get ready: $(complaint)"
must_drain $N1
kill_nodes $N1
touch stop-1
sleep 5
control || switch_off $N0
sleep 12
kill -TERM $JOB
wait $JOB
[[ $(on $N1 'cat run/result') == "day 18" ]] ||
  fail "the first node has \"$(on $N1 'cat run/result')\", and the launcher said: $(tail -2 "$ERR")"
ok
