# Under Slurm every agent is killed, so that nobody can tell the launcher.
# Rule: it does not wait for them, but exits with 125. A control run kills nothing.
. "$CASES/control.inc"
build idle.c
start_slurm 2
salloc --quiet --nodes=2 ferry run --bind-to none -n 2 --node-timeout 4 ./program >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
control && { finish; must_be_right "${BOTH[@]}"; }
kill_families "$(node_field n0 pid)" "$(node_field n1 pid)"
await 60 is_over $JOB || fail "the launcher still waits: $(tail -1 "$ERR")"
wait $JOB
[[ $? == 125 ]] && grep -q 'was lost' "$ERR" || fail "it ended with \"$(complaint)\""
ok
