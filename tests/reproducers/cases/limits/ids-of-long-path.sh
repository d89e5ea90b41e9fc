# MUST MOVE: a rank compares the inode number of a staged file whose path has 600 bytes.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/forgotten-ids.bash"
export DEEP=$(printf '%0200d/' 1 2 3)
stage_files() { mkdir -p "$DEEP"; touch -d @1000 "$DEEP/grid"; }
drain_and_ask "disk/$DEEP/grid"
must_move "the same" "the same"
