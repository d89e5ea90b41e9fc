# An ordinary user has an unused scratch directory in one that cannot be listed, and the spare lacks it. Each node has tables beside it. After a drain the rank reads those.
# Rule: MUST MOVE, and the rank finds the tables. With USES_ROOT it writes in its scratch directory too. A control run has no drain.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node sh -ec 'mkdir -m 711 /var/scratch; mkdir /var/scratch/tables; echo tides >/var/scratch/tables/input'; done
inside $N0 install -d -o $OWNER /var/scratch/user
export USER_SCRATCH=/var/scratch/user
WORK=/var/tmp start_job -n 1 --spares 1 -x USER_SCRATCH "${SHARED[@]}"
rank 0 true
control || must_drain $N0
[[ -z ${USES_ROOT:-} ]] || try_rank 0 'echo "day 9" >/var/scratch/user/log' || fail "the scratch directory has vanished"
rank 0 'cat /var/scratch/tables/input 2>&1 || true'
end_job
must_move tides
