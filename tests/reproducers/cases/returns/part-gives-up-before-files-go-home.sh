# Rank 1 is drained, writes its result and exits. Then the launcher and the node of the last running rank lose power, and that node boots again.
# Rule (files-go-home.md): the agents bring the result home by themselves, or `ferry attach` does. In a control run the launcher lives.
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
touch stop-1
sleep 5
control || kill -KILL $JOB
switch_off $N0
sleep 15
connect $N0
is_home() { [[ $(on $N1 'cat run/result') == "day 18" ]]; }
await 45 is_home && ok
said=$(ferry attach 2>&1)
is_home || fail "the first node has \"$(on $N1 'cat run/result')\", and attach said: $said"
ok
