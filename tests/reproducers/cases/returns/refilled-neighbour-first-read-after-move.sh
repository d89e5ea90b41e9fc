# A job of root's works in /data/run, and each node has old input in /data/input. During the job the script renews it on the first node, and keeps a log open there. The rank first reads it after two moves, and then links it.
# Rule (local-files.md): MUST MOVE. The moved rank reads the new input, its link comes home, and the spares keep their own input. A control run has no drain.
AS_USER=0
. "$CASES/machines.bash"
make_machines 3
for node in $N0 $N1 $N2; do inside $node sh -ec "mkdir -p /data/run /data/input; echo old >/data/input/mesh"; done
WORK=/data/run start_job -n 1 --spares 2 "${SHARED[@]}"
rank 0 true
on $N0 'exec 3>/data/input/log; echo new >/data/input/mesh; sleep 999 >/dev/null 2>&1 &'
control || { must_drain $N0 --to $N1; must_drain $N1 --to $N2; }
rank 0 'cat ../input/mesh; ln ../input/mesh mesh'
end_job
on $N0 'test /data/run/mesh -ef /data/input/mesh' || fail "the first node lacks the link, with status $JOB_STATUS"
[[ $(on $N2 'cat /data/input/*') == old ]] || fail "the spare's input has changed"
must_move new
