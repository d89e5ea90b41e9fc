# As roll-fills-the-disk, but the only other node keeps rank 0's files, and rank 1's node has a deadline.
# Rule (deadlines.md): a rank that stays is lost for certain, so it moves although it could not replace its restart file there.
. "$CASES/disks.bash"
make_site 3
for node in $N0 $N1; do on $node 'mkdir run'; done
start_job -n 2 --spares 1 --rejoin manual --no-spread
for r in 0 1; do rank $r 'head -c 21M /dev/urandom >restart'; done
must_drain $N0 --to $N2
ferry drain $N1 --to $N2 >>"$DRAINS" 2>&1 && fail "set-up: the drain is not refused without a deadline"
ferry drain $N1 --to $N2 --deadline 90 >>"$DRAINS" 2>&1 || fail "the drain with a deadline says: $(tail -2 "$DRAINS")"
must_end_well
ok
