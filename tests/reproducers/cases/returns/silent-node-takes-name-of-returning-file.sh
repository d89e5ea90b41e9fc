# The holder of N0's files is a first node too. All nodes are killed, and only that holder is up when `ferry recover` runs. It is repeated when all are back.
# Rule (files-go-home.md): the holder's own output gets its name, since nobody has changed a file on both sides. In a control run the holder's rank has never moved.
. "$CASES/shifted.bash"
kill_job
for node in $N0 $N2; do cut_off $node; done
recover
for node in $N0 $N2; do connect $node; done
recover
seen=$(on $N1 'cat run/restart')
[[ $seen == "rank 1" ]] || fail "the second recover exited $RECOVER_STATUS, and rank 1's restart file reads \"$seen\""
ok
