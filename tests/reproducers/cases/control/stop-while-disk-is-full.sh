# NO DRAIN: the disk of the launcher's log is full, and the user stops the job.
# Rule (stop(1)): it exits 0 once the job is gone. In a control run the disk is large.
mkdir logs
mount -t tmpfs -o size=64k logs logs
control && mount -o remount,size=8m logs
"$FERRY" run --bind-to none --local 1 -n 1 sh -c 'seq 20000; touch ready; exec sleep 1000' >logs/log 2>"$ERR" &
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
sleep 2
"$FERRY" stop >"$OUT" 2>"$DRAINS" || fail "ferry stop exits with $?: $(tail -1 "$DRAINS")"
grep -qx 20000 "$OUT" logs/log || fail "the last line is lost"
ok
