# MUST MOVE: a rank knows the inode number of a staged file from ftw alone.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/forgotten-ids.bash"
stage_files() { touch -d @1000 grid; }
drain_and_ask walk
must_move "the same" "the same"
