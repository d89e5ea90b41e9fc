# The holder of N0's files is a first node too, and has got its own back at the job's end. N0's disk is dead, so the user switches it off and gives `ferry recover --gone N0`.
# Rule (files-go-home.md): the holder's own output keeps its name, and the group's is NAME.ferry-ID. In a control run the holder's rank has never moved.
. "$CASES/shifted.bash"
stop_disk $N0
end_job
[[ $(on $N1 'cat run/restart') == "rank 1" ]] || fail "set-up: the holder's file has not come home"
switch_off $N0
recover --gone $N0
seen=$(on $N1 'cat run/restart')
[[ $seen == "rank 1" ]] || fail "recover exited $RECOVER_STATUS, and rank 1's restart file now reads \"$seen\": $(grep 'both are kept' <<<"$SAID")"
ok
