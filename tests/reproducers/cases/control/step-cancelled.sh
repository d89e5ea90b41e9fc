# `scancel` kills the step of the job's agents.
# Rule: the launcher exits with 125 without waiting for the node timeout, and does not call the nodes silent. A control run cancels nothing.
. "$CASES/control.inc"
build idle.c
start_slurm 2
salloc --quiet --nodes=2 ferry run --bind-to none -n 2 --node-timeout 600 ./program >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
control && { finish; must_be_right "${BOTH[@]}"; }
scancel 1.0 || fail "set-up: Slurm has no such step"
await 60 is_over $JOB || fail "the launcher still waits: $(tail -1 "$ERR")"
wait $JOB
[[ $? == 125 ]] && grep -q "step .* has ended" "$ERR" && ! grep -q silent "$ERR" || fail "it ended with \"$(complaint)\""
ok
