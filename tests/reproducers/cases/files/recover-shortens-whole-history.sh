# The model appends to its history, and the first node gets a whole, synced copy. The spare loses power with the new times on its disk and without the new records.
# Rule: after `ferry recover`, the copy's version is still on the first node, under any name. In a control run the spare has written its files out.
# Cause: shows_lost_write (early_base.cpp) knows a file that ends with a page, and not one that ends where it was last written out.
# SECONDS: 300
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run; yes "day 00" | head -c 70000 >run/history'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'yes "day 18" | dd of=history bs=70000 count=1 iflag=fullblock oflag=append conv=notrunc status=none'
comes_true 30 'test $(stat -c %s history) = 140000' || fail "set-up: no early copy"
sleep 6 # the journal's commit comes every 5 s, and the data follow after 30 s
! control || inside $N1 sync -f "$DISK"
lose_power $N1
connect $N1
await 60 eval '! job_runs' || kill_job
recover
[[ -n $(on $N0 'find . -type f -size 140000c') ]] || fail "recover exited $RECOVER_STATUS, and day 18 is gone from the first node, which has $(at_home 'wc -c *' | xargs): $SAID"
ok
