# Two jobs on one node each have a file of 30% of its disk, in directories of their own. Their spare has the same disk, which is empty.
# Rule: the node can be drained of both. In a control run the files are half as large.
. "$CASES/disks.bash"
make_site 2
size=16M
control && size=8M
for job in a b; do
  on $N0 "mkdir $job"
  install -d -o $OWNER orders-$job
  ORDERS=$TOP/orders-$job WORK=$DISK/$job
  start_job -n 1 --spares 1 --job $job
  rank 0 "head -c $size /dev/urandom >restart"
done
ferry drain $N0 --job a >>"$DRAINS" 2>&1
grep -q 'moved from' "$DRAINS" || fail "set-up: the first job has not moved"
ferry drain $N0 --job b >"$DRAINS" 2>&1 || fail "the disk is$(on $N0 'df --output=pcent . | tail -1') full, and the second job cannot leave: $(drain_complaint)"
ok
