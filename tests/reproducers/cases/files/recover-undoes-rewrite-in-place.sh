# The model overwrites its restart file in place, and the first node gets a whole, synced copy. The spare loses power with the new times on its disk and the old contents.
# Rule: after `ferry recover`, the copy's version is still on the first node, under any name. In a control run the spare has written its files out.
# Cause: shows_lost_write (early_base.cpp) has no sign for other contents under the copy's own size and time, which is what ext4 and XFS leave of an overwrite.
# SECONDS: 300
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run; yes "day 00" | head -c 70000 >run/restart'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'yes "day 18" | head -c 70000 | dd of=restart conv=notrunc status=none'
comes_true 30 'grep -q "day 18" restart' || fail "set-up: no early copy"
sleep 6 # the journal's commit comes every 5 s, and the data follow after 30 s
! control || inside $N1 sync -f "$DISK"
lose_power $N1
connect $N1
await 60 eval '! job_runs' || kill_job
recover
on $N0 'grep -rq "day 18" .' || fail "recover exited $RECOVER_STATUS, and day 18 is gone from the first node, which has $(at_home 'ls; head -1 restart' | xargs): $SAID"
ok
