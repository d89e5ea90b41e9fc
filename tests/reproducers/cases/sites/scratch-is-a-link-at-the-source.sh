# The scratch directory is a symbolic link to the first node's disk. The spare has a further disk mounted at that path, with an earlier run's restart file.
# Rule: the rank finds its own file at the old path after a drain, or the drain is refused. In a control run both nodes have the link.
. "$CASES/disks.bash"
make_site 2
mkdir site
for node in $N0 $N1; do inside $node mount -t tmpfs -o mode=755 site "$TOP/site"; done
link_scratch() { inside "$1" ln -s "$DISK" "$TOP/site/scratch"; }
link_scratch $N0
if control; then link_scratch $N1; else inside $N1 mount --mkdir -t tmpfs -o mode=755,uid=$OWNER scratch "$TOP/site/scratch"; fi
for node in $N0 $N1; do inside $node mount -o remount,ro "$TOP/site"; done # as the system's directories are to a user
WORK=$TOP/site/scratch/run
on $N0 "mkdir '$WORK'"
on $N1 "mkdir '$WORK'; echo 'another run' >'$WORK/restart'"
start_job -n 1 --spares 1
rank 0 "echo 'day 1' >'$WORK/restart'"
ferry drain $N0 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
rank 0 "cat '$WORK/restart' >'$TOP/read'; echo 'day 9' >'$WORK/restart'"
must_end_well
found="$(<read); $(on $N0 "cat '$WORK/restart'"); $(on $N1 "cat '$WORK/restart'")"
[[ $found == "day 1; day 9; another run" ]] || fail "drain $DRAIN_STATUS, job 0, but the rank reads, the first node has, and the spare has: $found"
ok
