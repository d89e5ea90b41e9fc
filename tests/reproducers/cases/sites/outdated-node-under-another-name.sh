# A first node is cut off at the job's end, and then returns. The user logs in there, and starts the next job with a plain `ferry run`.
# Rule (files-go-home.md): ferry starts no rank on the outdated files. In a control run that job names the node as the first did.
. "$CASES/disks.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart'
start_job -n 1 --spares 1
rank 0 true
must_drain $N0
rank 0 'echo "day 9" >restart'
switch_off $N0
must_end_well
connect $N0
if control; then
  start_job -n 1 --spares 1
else
  rm "$ORDERS"/*
  inside $N0 "${AS[@]}" "$FERRY" run --bind-to none -n 1 --wdir "$DISK/run" "$TOP/program" "$ORDERS" >>"$OUT" 2>>"$ERR" &
  JOB=$!
fi
try_rank 0 "cat restart >'$TOP/read'"
end_job
[[ ! -e read ]] || [[ $(<read) == "day 9" ]] || fail "the next job reads \"$(<read)\", and ends with $JOB_STATUS"
[[ -e read ]] || grep -q 'did not answer when job' "$ERR" || fail "set-up: $(last_said)"
ok
