# The spare has /scratch mounted noexec. An ordinary user's rank first uses it after a drain, for a helper.
# Rule (store-sites.md): MUST MOVE. The helper runs, and comes home. A control run has no drain.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
inside $N0 mount -t tmpfs -o size=64M own /scratch
inside $N1 mount -t tmpfs -o size=64M,noexec own /scratch
WORK=/var/tmp start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 true
control || must_drain $N0
rank 0 'cp /bin/echo /scratch/echo; /scratch/echo ran 2>&1 || true'
end_job
on $N0 'test -x /scratch/echo' || fail "the first node lacks the helper"
must_move ran
