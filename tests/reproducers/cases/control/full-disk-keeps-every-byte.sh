# NO DRAIN: the disk of the log fills up in mid-line, and has room again after the rank has ended.
# Rule: the launcher says that it waits, and the log has each byte once. In a control run the disk is large.
mkdir logs
mount -t tmpfs -o size=64k logs logs
control && mount -o remount,size=8m logs
"$FERRY" run --bind-to none --local 1 -n 1 sh -c 'seq 20000; touch done' >logs/log 2>"$ERR" &
JOB=$!
await 30 test -e done || fail "the rank did not finish: $(complaint)"
control || await 30 grep -q 'waits for room' "$ERR" || fail "the launcher does not wait: $(complaint)"
mount -o remount,size=8m logs
wait $JOB || fail "the status is $?: $(complaint)"
seq 20000 | cmp -s - logs/log || fail "the log differs from the output"
ok
