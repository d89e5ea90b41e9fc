# Each node has a second disk, which is empty at first. The first spare's has no inode left when the rank arrives. It gets room, and the rank writes a file there. Then that disk is remounted read-only, and the spare is drained.
# Rule (README: the user's local files move with the ranks): the rank still reads its file, or the drain is refused. In a control run the disk stays writable.
. "$CASES/site.bash"
make_site 3
mkdir results
for node in $N0 $N1 $N2; do inside $node mount -t tmpfs -o mode=755,uid=$OWNER results "$TOP/results"; done
inside $N1 mount -o remount,nr_inodes=1 "$TOP/results"
on $N0 'mkdir run'
start_job -n 1 --spares 2 --rejoin manual
rank 0 true
must_drain $N0 --to $N1
inside $N1 mount -o remount,nr_inodes=1000 "$TOP/results"
rank 0 "echo 'day 18' >'$TOP/results/restart'"
control || inside $N1 mount -o remount,ro "$TOP/results" || fail "set-up: cannot remount the disk"
ferry drain $N1 --to $N2 >>"$DRAINS" 2>&1
rank 0 "cat '$TOP/results/restart' 2>&1 || true"
end_job
[[ $(<"$OUT") == "day 18" ]] || fail "the drain said \"$(tail -1 "$DRAINS")\", the job ended with $JOB_STATUS, and the rank got: $(<"$OUT")"
ok
