# MUST MOVE: a wrapper asks `stat` for a staged file's inode number, and then execs the model, which gets it.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/disks.bash"
build
stage() { for ((i = 0; i <= $1; i++)); do : >gap; rm gap; done; touch -d @1000 grid; }
start_nodes_with_disks
start -n 2 sh -c "export INODE=\$(stat -c %i disk/grid); exec ./program"
drain 1
finish
must_move "the same" "the same"
