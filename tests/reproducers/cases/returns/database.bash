# A job of root's works in /data/run. On each node /data/service has a file with the node's name. On the first, a program keeps a large file open there.
AS_USER=0
. "$CASES/machines.bash"
make_machines ${MACHINES:-2}
for node in ${HOSTS//,/ }; do inside $node sh -ec "mkdir -p /data/run /data/service; echo $node >/data/service/node"; done
WORK=/data/run start_job -n 1 --spares $((${MACHINES:-2} - 1)) "${SHARED[@]}"
rank 0 true
on $N0 'exec 3>/data/service/table; head -c 65M /dev/zero >&3; sleep 999 >/dev/null 2>&1 &'
