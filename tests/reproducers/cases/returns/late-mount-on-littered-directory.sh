# The first node has a disk at /scratch. The spare has a directory with an old file there, and mounts its own disk only after a rank has arrived.
# Rule (store-sites.md): MUST MOVE, and the result comes home. A control run has no drain.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
if [[ -n ${ONLY_IN_FSTAB:-} ]]; then
  echo "/dev/sdb /scratch ext4 defaults" >fstab
  inside $N1 mount --bind "$TOP/fstab" /etc/fstab || skip "needs an /etc/fstab"
else
  make_disk "$SCRATCH/second" && inside $N0 sh -ec "mount -o loop $SCRATCH/second /scratch; rmdir /scratch/lost+found"
fi
inside $N1 sh -ec 'echo "not mounted" >/scratch/NOTE'
on $N0 'mkdir /scratch/run; echo "day 0" >/scratch/run/restart'
WORK=/scratch/run start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 true
control || must_drain $N0
inside $N1 mount -t tmpfs late /scratch
try_rank 0 'echo "day 18" >restart'
end_job
found=$(on $N0 'cat /scratch/run/restart')
[[ $found == "day 18" ]] || fail "the job ended with $JOB_STATUS, and the first node has \"$found\""
must_move
