# A job's drained first node is off, and its `ferry attach` has been suspended by Ctrl-Z. `ferry stop` ends the job, and settles its files.
# Rule (ferry-stop(1)): it then exits 0, and does not wait for the suspended launcher. In a control run that is not suspended.
. "$CASES/store.bash"
make_site 2
leave_store
kill -KILL $JOB
set -m
"${AS[@]}" "$FERRY" attach >>"$OUT" 2>>"$ERR" &
JOB=$!
sleep 2
switch_off $N0
control || kill -TSTP $JOB
sleep 2
said=$(timeout 45 "${AS[@]}" "$FERRY" stop 2>&1) || fail "stop exited $? (124: it still waited after 45 s), having said: $(tail -2 <<<"$said")"
ok
