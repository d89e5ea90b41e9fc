# Two jobs share a first node, and leave it in turn before a deadline. The second carries an old duplicate of the first one's restart file. Both leave kept copies, and the node gets an empty disk.
# Rule (store-records.md): `ferry recover` gives the name to the job's own, later version. In a control run the jobs start and leave in the other order.
. "$CASES/store.bash"
make_site 3
on $N0 'mkdir run elsewhere; echo "day 0" >run/restart; sync -f .'
"${AS[@]}" mkdir other
model() { HOSTS=$N0,$N1 start_job --job model -n 1 --spares 1 --rejoin manual; model=$JOB; rank 0 'echo "day 9" >restart'; }
other() { HOSTS=$N0,$N2 WORK=$DISK/elsewhere ORDERS=$TOP/other start_job --job other -n 1 --spares 1 --rejoin manual; other=$JOB; ORDERS=$TOP/other rank 0 'echo 1 >output'; }
order="model other"
! control || order="other model"
for job in $order; do $job; done
for job in $order; do ferry drain --job $job $N0 --deadline 120 --stay-on >>"$DRAINS" 2>&1; sleep 1; done
rank 0 'echo "day 18" >restart; sync -f .'
JOB=$other ORDERS=$TOP/other end_job
JOB=$model end_job
[[ $(grep -c 'keeps a copy' "$ERR") == 2 ]] || fail "set-up: a copy is not kept: $(drain_complaint)"
kill_nodes $N0
unmount_disk $N0
make_disk "$SCRATCH/disk-$N0"
mount_disk $N0
recover
first=$RECOVER_STATUS
recover
[[ $(at_home) == "day 18" ]] || fail "recover exited $first and $RECOVER_STATUS, and the restart file is of $(at_home)$(next_job_runs && echo '; the next job starts')"
ok
