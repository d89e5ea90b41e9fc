# A job of root's works in /data/run, and each node has old input in /data/input. During the job the script renews it on the first node, and the rank reads it.
# Rule: MUST MOVE. The moved rank reads the new input again. A control run has no drain.
AS_USER=0
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node sh -ec "mkdir -p /data/run /data/input; echo old >/data/input/mesh"; done
WORK=/data/run start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 true
on $N0 'echo new >/data/input/mesh'
rank 0 'cat ../input/mesh'
control || must_drain $N0
rank 0 'cat ../input/mesh'
end_job
must_move new new
