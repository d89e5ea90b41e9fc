# The first node has /scratch, which an ordinary user's job has not used yet. The spare has no such directory. The rank first writes there after a drain, and then moves on to another such node.
# Rule (store-sites.md): MUST MOVE. The write succeeds, the rest of "/" is as it was, and the file comes home. A control run has no drain.
AS_USER=1
. "$CASES/machines.bash"
make_machines 3
for node in $N1 $N2; do inside $node rmdir /scratch; done
WORK=/var/tmp start_job -n 1 --spares 2 "${SHARED[@]}"
rank 0 'echo mesh >input'
control || must_drain $N0 --to $N1
rank 0 '(echo "day 9" >/scratch/log; cat /scratch/log /var/tmp/input; test -d /proc/self/fd -a -c /dev/null -a -w $FERRY_SCRATCH) 2>&1 || echo failed'
control || must_drain $N1 --to $N2
rank 0 'echo "day 18" >>/scratch/log || true'
end_job
found=$(on $N0 'xargs </scratch/log' 2>&1)
[[ $found == "day 9 day 18" ]] || fail "the job ended with $JOB_STATUS, and the first node has \"$found\""
must_move "day 9" mesh
