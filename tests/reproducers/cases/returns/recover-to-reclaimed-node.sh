# A drained job with a health command is killed. Its first node then gets notice of its reclaim, `ferry recover` runs, and the node goes with its disk.
# Rule (files-go-home.md): the group's copy stays while its first node fails the job's health command. In a control run the node is healthy, and no copy stays.
. "$CASES/store.bash"
make_site 2
leave_store --health-command "! test -e $TOP/reclaim-\$FERRY_NODE"
kill_job
control || touch "$TOP/reclaim-$N0"
must_recover
! control || { must_have_no_record; ok; }
switch_off $N0
recover --gone $N0
on $N1 'grep -qx "day 18" run/restart' || fail "the only output was on the reclaimed node; recover exited $RECOVER_STATUS: $SAID"
ok
