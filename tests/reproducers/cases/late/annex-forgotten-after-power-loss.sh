# A moved rank empties `--same-everywhere` input on a disk of its own, and saves a mark there. The spare then loses power.
# Rule: after `ferry recover`, the spare has its input. In a control run the job is only killed.
. "$CASES/site.bash"
mkdir input
make_site 2
for node in $N0 $N1; do
  make_disk "$SCRATCH/input-$node" && inside $node mount -o loop "$SCRATCH/input-$node" "$TOP/input"
  on $node "mkdir run; echo forcing >'$TOP/input/forcing.nc'; sync -f '$TOP/input'"
done
start_job -n 1 --spares 1 --rejoin manual --same-everywhere "$TOP/input"
rank 0 'echo 0 >result'
must_drain $N0
await 10 has_record
rank 0 "cd '$TOP/input'; rm forcing.nc; touch consumed; sync consumed ."
if ! control; then
  lose_power $N1
  DISK=$TOP/input stop_disk $N1
  DISK=$TOP/input unmount_disk $N1
  inside $N1 mount -o loop "$SCRATCH/input-$N1" "$TOP/input"
fi
kill_job
connect $N1
recover
recover --launcher ssh --ssh "$SCRATCH/ssh" --host "$HOSTS" --local-dir "$TOP/input"
on $N1 "test -e '$TOP/input/forcing.nc'" ||
  fail "recover exits with $RECOVER_STATUS, but the spare's input is [$(on $N1 "ls -A '$TOP/input'")]"
ok
