# The first node has a scratch disk and a temporary directory. On the spare the first is a symbolic link to the second, as /scratch -> /tmp.
# Rule: the rank finds its files after a drain, or the drain is refused. In a control run the spare has both.
. "$CASES/disks.bash"
make_site 2
mkdir cluster
scratch=$TOP/cluster/scratch WORK=$TOP
for node in $N0 $N1; do
  inside $node mount -t tmpfs -o mode=755 cluster "$TOP/cluster"
  if control || [[ $node == "$N0" ]]; then
    inside $node mount --mkdir -t tmpfs -o mode=755,uid=$OWNER scratch "$scratch"
  else
    inside $node ln -s "$DISK" "$scratch"
  fi
  inside $node mount -o remount,ro "$TOP/cluster" # as the system's directories are to a user
done
start_job -n 1 --spares 1
rank 0 "echo 'day 1' >>'$scratch/history'"
ferry drain $N0 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
rank 0 "echo 'day 2' >>'$scratch/history'; cat '$scratch/history' >'$TOP/read'"
must_end_well
found="$(<read); $(on $N0 "cat '$scratch/history'")"
[[ $found == $'day 1\nday 2; day 1\nday 2' ]] || fail "drain $DRAIN_STATUS, job 0, but the rank reads, and the first node has: $found"
ok
