# NO DRAIN: a rank has synced a restart file in the TMPDIR that ferry gave it. All processes die at once, and a later job starts on the node.
# Rule: as under mpirun, the file is still in the node's temporary directory.
build quiet.c
LAUNCH_UNDER=(unshare --pid --mount-proc --kill-child)
start -x TMPDIR= -n 1 sh -c 'echo 7 >"$TMPDIR/restart"; sync "$TMPDIR/restart"; exec ./program'
kill -KILL "$JOB"
is_off() { ! pgrep ferry-keeper >/dev/null; }
await 30 is_off || fail "set-up: the job's processes have not died"
control || "$FERRY" run --local 1 -n 1 true >"$OUT" 2>"$ERR" || fail "the later job has failed: $(complaint)"
[[ $(find "$TMPDIR" -name restart -exec cat {} +) == 7 ]] || fail "the later job has deleted the restart file"
ok
