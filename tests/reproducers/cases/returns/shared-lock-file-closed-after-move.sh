# Each node has an empty lock file of root's in /var/tmp, which everybody may write. An ordinary user's rank takes that lock in each step, and writes nothing.
# Rule: a drain may be refused, but the job goes on as it does without one.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node install -m 666 /dev/null /var/tmp/device.lock; done
WORK=/scratch start_job -n 1 --spares 1 "${SHARED[@]}"
step='(flock 9 && echo locked) 2>&1 9>>/var/tmp/device.lock || true'
rank 0 "$step"
control || ferry drain $N0 >>"$DRAINS" 2>&1
rank 0 "$step"
end_job
must_not_harm locked locked
