# Each node has a log of root's in /var/log that everybody may write. An ordinary user's moved rank adds to it, before and after the spare has rotated it, and then moves on.
# Rule (local-files.md): MUST MOVE. Each line is in the log of the node on which it was written. A control run has no drain.
AS_USER=1
. "$CASES/machines.bash"
make_machines 3
for node in $N0 $N1 $N2; do inside $node sh -ec 'mkdir /var/log; install -m 666 /dev/null /var/log/jobs'; done
WORK=/scratch start_job -n 1 --spares 2 "${SHARED[@]}"
rank 0 true
control || must_drain $N0 --to $N1
host=$(control && echo $N0 || echo $N1)
rank 0 'echo "day 1" >>/var/log/jobs'
inside $host sh -ec 'cd /var/log; mv jobs jobs.1; install -m 666 /dev/null jobs'
await 20 try_rank 0 'test -w /var/log/jobs' || fail "the rank cannot write the new log"
rank 0 'echo "day 2" >>/var/log/jobs'
control || must_drain $N1 --to $N2
end_job
found=$(inside $host cat /var/log/jobs.1 /var/log/jobs | xargs)
[[ $found == "day 1 day 2" ]] || fail "the logs have \"$found\""
must_move
