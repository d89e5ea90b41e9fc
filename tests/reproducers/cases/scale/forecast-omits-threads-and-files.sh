# The forecast of a drain counted only bytes, though each thread and each open file adds to the freeze.
# NO DRAIN: 500 threads take a second, and 3,000 open files over half of one. Their bytes take a tenth at most.
ulimit -n 4096 || skip "needs 4,096 descriptors"
build
forecasts_over() { awk "BEGIN { exit !($(status nodes 0 drain_seconds) > $1) }"; }
for row in "500 0 1" "0 3000 0.6"; do
  read -r threads files seconds <<<"$row"
  rm -f ready stop
  start -n 1 ./program "$threads" "$files"
  await 40 forecasts_over "$seconds" || fail "with $threads threads and $files files the forecast is $(status nodes 0 drain_seconds) s"
  finish
  ((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
done
ok
