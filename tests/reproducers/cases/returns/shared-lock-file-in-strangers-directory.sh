# An ordinary user's rank takes a lock after each of two drains, on a file that everybody may write in a service's directory in /var/tmp. On the last node the service holds it.
# Rule (local-files.md): MUST MOVE. The rank opens that node's own file, and at last finds it locked. A control run has no drain.
AS_USER=1
. "$CASES/machines.bash"
make_machines 3
lock=/var/tmp/service/device.lock
for node in $N0 $N1 $N2; do inside $node install -D -m 666 /dev/null $lock; done
WORK=/scratch start_job -n 1 --spares 2 "${SHARED[@]}"
rank 0 true
control || must_drain $N0 --to $N1
rank 0 "(flock -n 9 && echo locked) 2>&1 9>$lock || true"
control || must_drain $N1 --to $N2
holder=$(control && echo $N0 || echo $N2)
inside $holder flock $lock sleep 999 &
await 20 eval '! inside $holder flock -n $lock true' || fail "set-up: the service has no lock"
rank 0 "(flock -n 9 || echo busy) 2>&1 9>$lock || true"
end_job
must_move locked busy
