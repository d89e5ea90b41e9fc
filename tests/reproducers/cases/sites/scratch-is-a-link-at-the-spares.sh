# The first node has a disk mounted at the scratch directory. On two spares that is a symbolic link to their disk, as /scratch -> /ssd. The rank is drained twice.
# Rule: both drains succeed, and the rank keeps its files. In a control run all nodes have a mount there.
. "$CASES/disks.bash"
make_site 3
mkdir cluster
scratch=$TOP/cluster/scratch WORK=$TOP/cluster/scratch/run
for node in $N0 $N1 $N2; do
  inside $node mount -t tmpfs -o mode=755 cluster "$TOP/cluster"
  if control || [[ $node == "$N0" ]]; then
    inside $node mount --mkdir -t tmpfs -o mode=755,uid=$OWNER scratch "$scratch"
  else
    inside $node mount --mkdir -t tmpfs -o mode=755,uid=$OWNER ssd "$TOP/cluster/ssd"
    inside $node ln -s "${TARGET:-$TOP/cluster/ssd}" "$scratch"
  fi
  inside $node mount -o remount,ro "$TOP/cluster" # as the system's directories are to a user
  on $node "mkdir '$WORK'; echo 'day 0' >'$WORK/restart'"
done
start_job -n 1 --spares 2
rank 0 'echo "day 1" >restart'
ferry drain $N0 --to $N1 >>"$DRAINS" 2>&1 || fail "the first drain failed: $(head -1 "$DRAINS")"
rank 0 'grep -q "day 1" restart; echo "day 2" >restart'
ferry drain $N1 >>"$DRAINS" 2>&1 || fail "the second drain failed: $(drain_complaint)"
rank 0 "cat restart >'$TOP/read'; echo 'day 9' >restart"
must_end_well
found="$(<read); $(on $N0 "cat '$WORK/restart'"); $(on $N1 "cat '$WORK/restart'")"
[[ $found == "day 2; day 9; day 0" ]] || fail "drains and job exit 0, but the rank reads, the first node has, and the first spare has: $found"
ok
