# Four nodes of Slurm's. n1 is handed back, returns in a second allocation, and takes rank 1. n2 and n3 are spares.
. "$CASES/launchers.bash"
build signal-misses-second-allocation.c
start_slurm 4
salloc --quiet --nodes=4 ferry run --bind-to none --spares 2 -n 2 --hand-back --rejoin auto ./program >"$OUT" 2>"$ERR" &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
set_state n1 DRAIN
await 40 grep -q 'handed n1 back' "$ERR" || fail "set-up: n1 was not handed back"
set_state n1 RESUME
await 40 node_is n1 spare || fail "set-up: n1 did not return"
"$FERRY" move 1 --to n1 >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
