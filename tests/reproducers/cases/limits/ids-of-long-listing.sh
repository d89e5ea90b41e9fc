# MUST MOVE: a rank knows the inode numbers of 1,000 staged files from a listing alone.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/forgotten-ids.bash"
stage_files() { touch -d @1000 {1..1000}; }
drain_and_ask listing
must_move "the same" "the same"
