# MUST MOVE: a rank has the inode number of a staged file from a helper that has ended.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/forgotten-ids.bash"
stage_files() { touch -d @1000 grid; }
drain_and_ask helper
must_move "the same" "the same"
