# Nodes without a disk have an overlay on a tmpfs. While a drain copies the files, the rank updates one through a mapping, and syncs it.
# Rule: after the move the rank reads what it has written. A control run has a plain tmpfs.
. "$CASES/disks.bash"
KIND=overlay-on-tmpfs
control && KIND=tmpfs
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1
rank 0 'echo "day 1" >restart; mkdir output; head -c 30M /dev/urandom >output/history'
slow_link $N0 40mbit
ferry drain $N0 >>"$DRAINS" 2>&1 &
order=$!
await 20 inside $N1 sh -c "test -s '$DISK'/.ferry-store-*/tree/run/output/history" || fail "set-up: the copy has not begun"
rank 0 "/usr/bin/python3 - restart <<'END'
$(<"$OWN_CASES/next_day.py")
END"
on $N0 'grep -q "day 2" run/restart' || fail "set-up: the rank has not written during the copy"
wait $order || fail "set-up: the drain failed: $(drain_complaint)"
rank 0 "cat restart >'$TOP/read'"
must_end_well
[[ $(<read) == "day 2" ]] || fail "drain and job exit 0, but the rank has synced \"day 2\" and then reads \"$(<read)\""
ok
