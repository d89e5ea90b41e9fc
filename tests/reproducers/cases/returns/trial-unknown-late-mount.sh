# The spare mounts a disk on a root after the arrival, of which nothing has told. With EPILOG, the job is killed instead, and an epilog empties /var/tmp.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
on $N0 'mkdir /scratch/run; echo "day 0" >/scratch/run/restart'
WORK=/scratch/run start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 true
must_drain $N0
if [[ -n ${EPILOG:-} ]]; then
  rank 0 'echo "day 18" >restart'
  kill_job
  inside $N1 find /var/tmp -mindepth 1 -user $OWNER -delete
  recover
else
  inside $N1 mount -t tmpfs late /scratch
  try_rank 0 'echo "day 18" >restart'
  end_job
fi
found=$(on $N0 'cat /scratch/run/restart')
[[ $found == "day 18" ]] || fail "status ${JOB_STATUS:-} ${RECOVER_STATUS:-}, and the first node has \"$found\""
ok
