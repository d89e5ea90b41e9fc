# A job of root's works in /data/run. On each node a service keeps 100 MiB and 2,000 files in /data/service, and all the time makes, renames and removes files there. None stays open.
# Rule (local-files.md): MUST MOVE. The job ends with 0, and the service keeps its own last state. A control run has no drain.
AS_USER=0
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node sh -ec "mkdir -p /data/run /data/service; cd /data/service; head -c 100M /dev/urandom >table; seq 2000 | xargs touch"; done
[[ -z ${SPARE_SIZE:-} ]] || inside $N1 mount -o remount,size=$SPARE_SIZE /
WORK=/data/run start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 'echo "day 9" >field'
on $N0 'cd /data/service; (n=0; until [ -e end ]; do n=$((n + 1)); mkdir job$n; echo $n >job$n/draft; mv job$n/draft state; rmdir job$n; echo $n >>journal; done; echo last >state) >/dev/null 2>&1 &'
await 30 on $N0 'test -e /data/service/state'
control || must_drain $N0
rank 0 'cat field; echo "day 18" >field'
on $N0 ': >/data/service/end'
await 30 on $N0 'grep -q last /data/service/state'
end_job
[[ $(on $N0 'cat /data/service/state /data/run/field' | xargs) == "last day 18" ]] || fail "the first node has other files, with status $JOB_STATUS"
must_move "day 9"
