# MUST MOVE: a rank knows the inode numbers of staged files from listings of 100 directories.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/forgotten-ids.bash"
stage_files() { mkdir {1..100}; touch -d @1000 {1..100}/grid; }
drain_and_ask many
must_move "the same" "the same"
