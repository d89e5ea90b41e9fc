# An ordinary user works in a directory of the job's, which only root can make and the spare lacks. It also has a single file. The job is killed after a drain.
# Rule (local-files.md): `ferry recover` brings both home, also when the record is lost and it must search. In a control run the spare has both.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node mkdir -p /var/jobs/other; done
for node in $N0 $(control && echo $N1); do inside $node install -d -o $OWNER /var/jobs/17; inside $node install -o $OWNER /dev/null /var/jobs/log; done
WORK=/var/jobs/17 start_job -n 1 --spares 1 --rejoin manual "${SHARED[@]}"
rank 0 'echo "day 9" >restart'
must_drain $N0
rank 0 'test -d ../other && echo "day 18" | tee restart >../log && sync restart ../log'
kill_job
rm "$FERRY_HOME"/returns/*.stores
recover || fail "recover exited $RECOVER_STATUS: $SAID"
found=$(on $N0 'cat /var/jobs/17/restart /var/jobs/log | xargs')
[[ $found == "day 18 day 18" ]] || fail "the first node has \"$found\": $SAID"
ok
