# A job of root's works in /data/run. On each node a service without a socket there keeps a large file open in /data/service, and writes it during the job.
# Rule (local-files.md): MUST MOVE. That directory stays, and the moved rank sees the spare's. A control run has no drain.
AS_USER=0
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node sh -ec "mkdir -p /data/run /data/service; echo $node >/data/service/node"; done
WORK=/data/run start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 true
on $N0 'exec 3>/data/service/table; head -c 65M /dev/zero >&3; sleep 999 >/dev/null 2>&1 &'
control || must_drain $N0
rank 0 'cat ../service/node'
end_job
must_move "$(control && echo $N0 || echo $N1)"
