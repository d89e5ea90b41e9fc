# MUST MOVE: a rank writes each restart into a new directory, renames that, and removes the one before. It writes 140,000 files, and keeps 100.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
. "$CASES/own_disks.bash"
"$FERRY" run --bind-to none "${NODES[@]}" -n 2 ./program >"$OUT" 2>"$ERR" &
JOB=$!
await 90 ready_or_over
drain 1
finish
must_move 100
