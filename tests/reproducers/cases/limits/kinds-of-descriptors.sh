# MUST MOVE: a rank has files from O_NOFOLLOW, O_DIRECTORY, O_TMPFILE and tmpfile, and a connection whose listener's directory is gone.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/twice.bash"
build
mkdir disk
set_up_node() { mount -t tmpfs own disk; }
start_own_nodes
start -n 2 -x TMPDIR= -x OWN_DISK="$PWD/disk" ./program
drain_twice
finish
must_move "named: 1 0 0 0" "connection: 1, directory: 0"
