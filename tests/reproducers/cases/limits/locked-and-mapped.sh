# MUST MOVE: a rank has files both locked with flock and mapped, as gdbm has, or HDF5 beside NumPy's memmap.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/twice.bash"
build
start -n 2 ./program
drain_twice
finish
must_move "same: held" "other: free" "private: held"
