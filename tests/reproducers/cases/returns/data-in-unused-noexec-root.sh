# The spare has /scratch mounted noexec, and its other disks are smaller. An ordinary user's rank first uses it after a drain, for more data than those can hold.
# Rule (store-sites.md): MUST MOVE, and the data fits. With BUILDS the rank runs a helper there first. A control run has no drain.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
inside $N0 mount -t tmpfs -o size=64M own /scratch
inside $N1 sh -ec 'mount -t tmpfs -o size=64M,noexec own /scratch; mount -o remount,size=16M /'
WORK=/var/tmp start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 true
control || must_drain $N0
[[ -z ${BUILDS:-} ]] || try_rank 0 'cp /bin/true /scratch/helper; /scratch/helper' || fail "the helper cannot run"
rank 0 'head -c 32M /dev/zero 2>&1 >/scratch/field && echo written; rm /scratch/field'
end_job
must_move written
